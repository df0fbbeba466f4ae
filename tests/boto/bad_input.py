"""Requests that must be refused. The Rust test that runs them checks that nothing was charged."""

import hashlib
import os

from lab import KEY, MIB, Lab, at_once, b64, client, crc32, send, signed


class BadInput(Lab):
    def setUp(self):
        super().setUp()
        self.path = f"/{self.bucket}/f"

    def tearDown(self):
        self.assertNotIn("Versions", self.call("list_object_versions"))

    def sent(self, headers=None, body=b"abc", **signing):
        return send("PUT", self.path, signed("PUT", self.path, headers, **signing), body)

    def test_a_bad_signature(self):
        self.assertEqual(self.sent(key=(KEY[0], "wrong")), (403, "SignatureDoesNotMatch"))
        self.assertEqual(self.sent(key=("NOBODY", KEY[1])), (403, "InvalidAccessKeyId"))
        self.assertEqual(send("PUT", self.path, body=b"abc"), (403, "AccessDenied"))
        self.refused("InvalidRequest", client(signature="s3").put_object, Bucket=self.bucket, Key="f")

    def test_a_header_that_is_not_signed(self):
        url = self.s3.generate_presigned_url("put_object", {"Bucket": self.bucket, "Key": "f"})
        for header in ["x-amz-copy-source", "x-amz-meta-planted"]:
            extra = {header: f"{self.bucket}/secret"}
            self.assertEqual(send("PUT", url, extra), (403, "AccessDenied"))
            self.assertEqual(send("PUT", self.path, signed("PUT", self.path) | extra), (403, "AccessDenied"))

    def test_a_wrong_checksum(self):
        for body in [b"abc", os.urandom(MIB)]:
            lengths = {"crc32": 4, "crc32c": 4, "crc64nvme": 8, "sha1": 20, "sha256": 32}
            wrong = {f"x-amz-checksum-{name}": length for name, length in lengths.items()} | {"Content-MD5": 16}
            for header, length in wrong.items():
                self.assertEqual(self.sent({header: b64(bytes(length))}, body), (400, "BadDigest"), header)
            other = hashlib.sha256(b"other").hexdigest()
            self.assertEqual(self.sent(None, body, payload=other), (400, "XAmzContentSHA256Mismatch"))
        self.assertEqual(self.sent({"Content-MD5": "short"}), (400, "InvalidDigest"))
        path, xml = f"/{self.bucket}?delete", b"<Delete><Object><Key>f</Key></Object></Delete>"
        for header, right in [("Content-MD5", b64(hashlib.md5(xml).digest())), ("x-amz-checksum-crc32", crc32(xml))]:
            headers = signed("POST", path, {header: right})
            self.assertEqual(send("POST", path, headers, xml)[0], 200)
            self.assertEqual(send("POST", path, headers, xml.replace(b">f<", b">g<")), (400, "BadDigest"))

    def test_a_chunked_body_that_is_not_what_it_claims(self):
        def chunked(body, size=3):
            headers = {"X-Amz-Decoded-Content-Length": str(size), "X-Amz-Trailer": "x-amz-checksum-crc32"}
            return self.sent(headers, body, payload="STREAMING-UNSIGNED-PAYLOAD-TRAILER")

        whole = lambda data: b"%x\r\n%b\r\n0\r\nx-amz-checksum-crc32:%b\r\n\r\n" % (len(data), data, crc32(data).encode())
        self.assertEqual(chunked(whole(b"abc").replace(b"abc", b"abd")), (400, "BadDigest"))
        for body in [b"3\r\nabc\r\n0\r\n\r\n", b"3\r\nabc\r\n", whole(b"ab"), whole(b"abcd")]:
            self.assertEqual(chunked(body), (400, "IncompleteBody"), body)
        self.assertEqual(chunked(whole(bytes(17 * MIB)), 17 * MIB), (400, "IncompleteBody"))

    def test_a_body_that_stalls(self):
        self.assertEqual(self.sent({"Content-Length": str(MIB)}, bytes(MIB // 2)), (400, "RequestTimeout"))

    def test_a_body_that_is_too_large(self):
        self.assertEqual(self.sent({"Content-Length": str(6 << 30)}, b""), (400, "EntityTooLarge"))

    def test_a_body_that_was_never_read_does_not_break_the_next_request(self):
        def refuse_then_list(s3):
            for _ in range(50):
                self.refused("NoSuchBucket", s3.put_object, Bucket="absent", Key="f", Body=b"late")
                s3.list_objects_v2(Bucket=self.bucket)

        at_once(refuse_then_list, [client() for _ in range(16)])

    def test_what_we_do_not_have(self):
        self.refused("NotImplemented", self.call, "get_bucket_website")
        self.refused("NotImplemented", self.put, "f", ACL="public-read")
        self.refused("InvalidRequest", self.put, "f", ObjectLockLegalHoldStatus="ON")
        self.refused("AccessDenied", self.put, "f", ExpectedBucketOwner="another")
        for cipher in ["aws:kms", "aws:kms:dsse"]:
            self.refused("NotImplemented", self.put, "f", ServerSideEncryption=cipher)
        locked = f"{self.path}?x-amz-object-lock-mode=COMPLIANCE"
        self.assertEqual(send("PUT", locked, signed("PUT", locked)), (501, "NotImplemented"))
        region = {"LocationConstraint": "eu-west-1"}
        self.refused("NotImplemented", self.call, "create_bucket", CreateBucketConfiguration=region)
        form = {"Content-Type": "multipart/form-data; boundary=x"}
        self.assertEqual(send("POST", f"/{self.bucket}", form), (501, "NotImplemented"))
