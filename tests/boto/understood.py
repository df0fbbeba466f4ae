"""A request that is not fully understood is refused, and no checksum or condition is ignored."""

import hashlib
import re
import time
from email.utils import format_datetime
from datetime import timedelta, timezone
from urllib.parse import quote

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from lab import ENDPOINT, KEY, Lab, at_once, b64, client, crc32, md5, send, signed

DATA, LONG_AGO = b"0123456789", "Mon, 01 Jan 2001 00:00:00 GMT"
# Of the operations in botocore's model, those that a gateway has.
SUPPORTED = re.compile(
    r"(Create|Head|Delete)Bucket|GetBucket(Location|PolicyStatus)|(Get|Put)Bucket(Acl|Versioning)"
    r"|(Get|Put|Delete)(Bucket(Cors|Policy|Tagging)|Object|ObjectTagging)|(Head|Copy)Object|DeleteObjects"
    r"|(Get|Put)ObjectAcl|GetObjectAttributes|List(Buckets|Objects|ObjectsV2|ObjectVersions|MultipartUploads|Parts)"
    r"|(Create|Complete|Abort)MultipartUpload|UploadPart|UploadPartCopy"
    r"|(Get|Put)Object(LockConfiguration|Retention|LegalHold)|(Get|Put|Delete)BucketEncryption"
)
REFUSED = (501, "NotImplemented")


class WithFile(Lab):
    def setUp(self):
        super().setUp()
        self.version = self.put("f", DATA)["VersionId"]

    def ask(self, method, path, headers=None, body=b"", **signing):
        path = f"/{self.bucket}{path}"
        return send(method, path, signed(method, path, headers, **signing), body)

    def presigned(self, key, query):
        request = AWSRequest("PUT", f"{ENDPOINT}/{self.bucket}/{key}", params=query)
        S3SigV4QueryAuth(Credentials(*KEY), "s3", "us-east-1").add_auth(request)
        return request.url

    def assert_untouched(self):
        listed = self.call("list_object_versions")
        self.assertEqual(([it["VersionId"] for it in listed["Versions"]], listed.get("DeleteMarkers")), ([self.version], None))


class Operations(WithFile):
    def test_every_other_operation_that_boto3_knows_is_refused(self):
        model, empty = self.s3.meta.service_model, f"{self.bucket}-empty"
        self.s3.create_bucket(Bucket=empty)
        for name in model.operation_names:
            http = model.operation_model(name).http
            path, _, query = http["requestUri"].partition("?")
            if SUPPORTED.fullmatch(name) or not query:
                continue
            path = path.replace("{Bucket}/{Key+}", f"{self.bucket}/f").replace("{Bucket}", empty)
            path += "?" + "&".join(it if "=" in it else f"{it}=" for it in query.split("&"))
            self.assertEqual(send(http["method"], path, signed(http["method"], path)), REFUSED, name)
        self.s3.head_bucket(Bucket=empty)
        self.assert_untouched()

    def test_a_parameter_of_another_operation_or_of_none_is_refused(self):
        for method, query in [
            ("DELETE", "retention="),
            ("DELETE", "acl="),
            ("DELETE", "versionid=1"),
            ("DELETE", "partNumber=1"),
            ("PUT", "partNumber=2"),
            ("PUT", "uploadId=1f"),
            ("PUT", "append=&position=10"),
            ("PUT", f"versionId={self.version}"),
            ("PUT", "x-id=UploadPart"),
            ("PUT", "x-amz-meta-lost=1"),
            ("PUT", "If-None-Match=%2A"),
            ("PUT", f"x-amz-copy-source={self.bucket}%2Ff"),
            ("PUT", f"x-amz-checksum-crc32={quote(crc32(DATA), safe='')}"),
            ("GET", "encryption="),
        ]:
            self.assertEqual(self.ask(method, f"/f?{query}"), REFUSED, query)
        self.assertEqual(self.ask("DELETE", "/f?versionId=")[0], 400)
        self.assertEqual(self.ask("PUT", "?renewal=off&renewal=on")[0], 400)
        self.assert_untouched()

    def test_a_header_of_another_operation_or_of_none_is_refused(self):
        source = {"x-amz-copy-source": f"{self.bucket}/f?versionId={self.version}"}
        for headers in [
            {"x-amz-rename-source": f"{self.bucket}/other"},
            {"x-amz-of-next-year": "false"},
            {"x-amz-storage-class": "DEEP_ARCHIVE"},
            {"x-amz-tagging-directive": "REPLACE"},
            {"x-amz-copy-source": f"{self.bucket}/f?versionId="},
            {"Content-Range": "bytes 5-9/10"},
            {"Range": "bytes=5-9"},
            {"X-HTTP-Method-Override": "GET"},
            {**source, "x-amz-copy-source-range": "bytes=0-4"},
            {**source, "x-amz-metadata-directive": "MERGE"},
        ]:
            self.assertEqual(self.ask("PUT", "/f", headers), REFUSED, headers)
        self.assertEqual(self.ask("PUT", "/f", source, b"a body")[0], 400)
        self.assertEqual(self.ask("PUT", "/f", {"Content-Encoding": "aws-chunked"}, b"1\r\nx\r\n0\r\n\r\n")[0], 400)
        self.assertEqual(self.ask("DELETE", "/f", {}, b"<Delete/>")[0], 400)
        self.refused("NotImplemented", self.call, "create_bucket", ObjectOwnership="BucketOwnerEnforced")
        tags = {"Tags": [{"Key": "a", "Value": "b"}]}
        self.refused("NotImplemented", self.call, "create_bucket", CreateBucketConfiguration=tags)
        self.assert_untouched()

    def test_what_stock_clients_add_is_taken(self):
        query = "?X-Amz-Content-Sha256=UNSIGNED-PAYLOAD&x-amz-checksum-mode=ENABLED&x-id=GetObject"
        self.assertEqual(self.ask("GET", f"/f{query}", {"x-amz-api-version": "2006-03-01"}), (200, DATA))
        more = {"ContentType": "text/csv", "ContentMD5": b64(hashlib.md5(DATA).digest()), "Metadata": {"a": "b"}, "ACL": "private"}
        url = client(signature="s3").generate_presigned_url("put_object", {"Bucket": self.bucket, "Key": "g", **more})
        headers = {"Content-Type": "text/csv", "Content-MD5": more["ContentMD5"], "x-amz-meta-a": "b", "x-amz-acl": "private"}
        self.assertEqual(send("PUT", url, headers, DATA)[0], 200)
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(send("GET", f"/{self.bucket}/f?utm_source=paper", {"X-Amz-Cf-Id": "a"}), (200, DATA))
        self.assertEqual(send("GET", f"/{self.bucket}", {"If-Modified-Since": LONG_AGO})[0], 200)


class Safeguards(WithFile):
    def test_a_checksum_that_we_cannot_check_is_refused(self):
        for name in ["sha512", "md5", "xxhash64", "xxhash3", "xxhash128"]:
            self.assertEqual(self.ask("PUT", "/f", {f"x-amz-checksum-{name}": "AAAAAAAAAAA="}, b"x"), REFUSED, name)
        self.assertEqual(self.ask("PUT", "/f", {"Content-Digest": "sha-256=:AAAA:"}, b"x"), REFUSED)
        headers = {"X-Amz-Decoded-Content-Length": "1", "X-Amz-Trailer": "x-amz-checksum-crc32"}
        body = f"1\r\nx\r\n0\r\nx-amz-checksum-crc32:{crc32(b'x')}\r\nx-amz-checksum-sha1:AAAA\r\n\r\n"
        self.assertEqual(self.ask("PUT", "/f", headers, body, payload="STREAMING-UNSIGNED-PAYLOAD-TRAILER")[0], 400)
        self.assert_untouched()

    def test_a_checksum_that_is_announced_must_come(self):
        upload = self.call("create_multipart_upload", "f")["UploadId"]
        announced = {"x-amz-sdk-checksum-algorithm": "CRC32"}
        for method, path, body in [
            ("PUT", "/f", b"x"),
            ("PUT", f"/f?partNumber=1&uploadId={upload}", b"x"),
            ("POST", "?delete=", "<Delete><Object><Key>f</Key></Object></Delete>"),
        ]:
            self.assertEqual(self.ask(method, path, announced, body), (400, "InvalidRequest"), path)
        self.assertEqual(send("PUT", self.presigned("f", announced), body=b"x"), (400, "InvalidRequest"))
        self.assert_untouched()
        self.assertEqual(self.ask("PUT", "/f", {**announced, "x-amz-checksum-crc32": crc32(b"x")}, b"x")[0], 200)

    def test_a_checksum_in_a_presigned_url_is_checked(self):
        upload = self.call("create_multipart_upload", "f")["UploadId"]
        # The JavaScript SDK's presigner makes the first kind, and that of Go the second.
        kinds = [
            lambda data: {"x-amz-checksum-crc32": crc32(data), "x-amz-sdk-checksum-algorithm": "CRC32"},
            lambda data: {"X-Amz-Checksum-Sha256": b64(hashlib.sha256(data).digest())},
        ]
        for where in [{"partNumber": 1, "uploadId": upload}, {}]:
            for kind in kinds:
                for other in [b"other", b""]:
                    self.assertEqual(send("PUT", self.presigned("f", where | kind(other)), body=b"x"), (400, "BadDigest"))
                self.assertEqual(send("PUT", self.presigned("g", kind(b"x")), body=b"x")[0], 200)
        self.assertEqual(self.call("head_object", "g", ChecksumMode="ENABLED")["ChecksumSHA256"], *kinds[1](b"x").values())
        self.assertEqual(send("PUT", self.presigned("f", {"partNumber": 1, "uploadId": upload} | kinds[0](b"x")), body=b"x")[0], 200)
        for more in [{"X-Amz-Checksum-Crc32": crc32(b"other")}, {"x-amz-checksum-sha1": "AAAA"}]:
            self.assertEqual(send("PUT", self.presigned("f", kinds[0](b"x") | more), body=b"x")[0], 400)
        self.assertEqual(send("PUT", self.presigned("f", {"x-amz-checksum-crc32": ""}), body=b"x")[0], 400)
        self.assertEqual(send("PUT", self.presigned("f", {"x-amz-checksum-sha512": "AAAA"}), body=b"x"), REFUSED)
        self.assertEqual(self.get("f"), DATA)

    def test_a_condition_in_a_batch_delete_is_read_whole_or_refused(self):
        for inside in [
            "<Key>f</Key><Size>10x</Size>",
            "<Key>f</Key><Size>10 0</Size>",
            "<Key>f</Key><Size>10<!-- -->0</Size>",
            "<Key>f</Key><Size/>",
            "<Key>f</Key><Size>10</Size><Size>4</Size>",
            "<Key>f</Key><ETag/>",
            f"<Key>f</Key><ETag>{md5(DATA)}<!-- -->0</ETag>",
            "<Key>f</Key><LastModifiedTime/>",
            "<Key>f<!-- -->.tmp</Key>",
            "<Key>f<?a?>.tmp</Key>",
        ]:
            self.ask("POST", "?delete=", {}, f"<Delete><Object>{inside}</Object></Delete>")
            self.assertEqual(self.keys(), ["f"], inside)

    def test_the_checksums_of_every_document_are_checked(self):
        upload = self.call("create_multipart_upload", "f")["UploadId"]
        self.call("upload_part", "f", UploadId=upload, PartNumber=1, Body=b"x")
        parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{md5(b'x')}</ETag>%s</Part></CompleteMultipartUpload>"
        tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
        cors = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
        policy = '{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/*"}}'
        for method, path, body in [
            ("PUT", "/f?tagging=", tags),
            ("PUT", "?tagging=", tags),
            ("PUT", "?cors=", cors),
            ("PUT", "?policy=", policy % self.bucket),
            ("POST", f"/f?uploadId={upload}", parts % ""),
        ]:
            for wrong in [{"Content-MD5": b64(bytes(16))}, {"x-amz-checksum-crc32": crc32(b"other")}]:
                self.assertEqual(self.ask(method, path, wrong, body), (400, "BadDigest"), path)
        unknown = parts % "<ChecksumSHA512>AAAA</ChecksumSHA512>"
        self.assertIn(self.ask("POST", f"/f?uploadId={upload}", {}, unknown)[0], [400, 501])
        self.assert_untouched()
        self.assertEqual(self.ask("POST", f"/f?uploadId={upload}", {}, parts % "")[0], 200)
        self.assertEqual(self.ask("POST", f"/f?uploadId={upload}", {"x-amz-mp-object-size": "2"}, parts % "")[0], 400)

    def test_a_condition_that_a_write_cannot_honour_is_refused(self):
        tag = f'"{md5(DATA)}"'
        for headers in [{"If-Unmodified-Since": LONG_AGO}, {"If-None-Match": f'"other", {tag}'}, {"If-Match": f"W/{tag}"}]:
            self.assertEqual(self.ask("PUT", "/f", headers, b"x"), REFUSED, headers)
        self.assertEqual(self.ask("PUT", "/f", {"If-None-Match": '"*"'}), REFUSED)
        self.assertEqual(self.ask("DELETE", "/f", {"x-amz-if-match-size": "10x"}), REFUSED)
        self.assertEqual(self.ask("POST", "?delete=", {}, "<Delete><Object><Key>f</Key><Size>10x</Size></Object></Delete>")[0], 400)
        for method in ["PUT", "DELETE"]:
            self.assertEqual(self.ask(method, "/f", {"If-Match": ""})[0], 400)
        for path in ["/f?uploads=", "?renewal="]:
            self.assertEqual(self.ask("POST", path, {"If-None-Match": "*"}), REFUSED)
        self.assertEqual(self.ask("PUT", "/f?tagging=", {"If-Match": '"other"'}, "<Tagging><TagSet/></Tagging>"), REFUSED)
        for inside in [
            "<Object><Key>f</Key><VersionId><![CDATA[1]]></VersionId></Object>",
            "<Object><Key>f<![CDATA[.tmp]]></Key></Object>",
            "<Object><Key>f</Key></Object><VersionId>1</VersionId>",
        ]:
            self.assertEqual(self.ask("POST", "?delete=", {}, f"<Delete>{inside}</Delete>"), REFUSED, inside)
        self.ask("POST", "?delete=", {}, "<Delete><Object><Key>f</Key><VersionId/></Object></Delete>")
        self.assert_untouched()

    def test_a_read_takes_a_list_of_tags(self):
        tag, source = f'"{md5(DATA)}"', f"{self.bucket}/f"
        self.assertEqual(self.ask("GET", "/f", {"If-None-Match": f'"other", W/{tag}'})[0], 304)
        self.assertEqual(self.ask("GET", "/f", {"If-Match": f'"other", {tag}'}), (200, DATA))
        self.assertEqual(self.ask("GET", "/f", {"If-Match": f"W/{tag}"})[0], 412)
        self.refused("PreconditionFailed", self.call, "copy_object", "g", CopySource=source, CopySourceIfNoneMatch=f'{tag}, "other"')

    def test_a_resumed_download_never_joins_two_versions(self):
        rest = lambda validator: self.ask("GET", "/f", {"Range": "bytes=5-", "If-Range": validator})
        as_date = lambda when: format_datetime(when.astimezone(timezone.utc), usegmt=True)
        when = self.call("head_object", "f")["LastModified"]
        for validator in [f'"{md5(DATA)}"', as_date(when)]:
            self.assertEqual(rest(validator), (206, DATA[5:]))
        for validator in ['"other"', f'W/"{md5(DATA)}"', as_date(when + timedelta(seconds=1))]:
            self.assertEqual(rest(validator), (200, DATA))
        times, deadline = [None, when], time.monotonic() + 120
        while times[0] != times[1]:
            self.assertLess(time.monotonic(), deadline)
            at_once(lambda n: self.put("f", b"version %d" % n), range(8))
            times = [it["LastModified"].replace(microsecond=0) for it in self.call("list_object_versions")["Versions"]]
        self.assertEqual(rest(as_date(times[0])), (200, self.get("f")))

    def test_a_date_that_fits_two_versions_does_not_pass_for_the_newer(self):
        times, deadline = [0, 1], time.monotonic() + 120
        while times[0] != times[1]:
            self.assertLess(time.monotonic(), deadline)
            at_once(lambda n: self.put("f", b"version %d" % n), range(8))
            times = [it["LastModified"].replace(microsecond=0) for it in self.call("list_object_versions")["Versions"]]
        newest, when, body = self.call("head_object", "f"), times[0], self.get("f")
        self.assertEqual(self.get("f", IfModifiedSince=when), body)
        self.refused("PreconditionFailed", self.get, "f", IfUnmodifiedSince=when)
        source = {"CopySource": f"{self.bucket}/f", "CopySourceIfUnmodifiedSince": when}
        self.refused("PreconditionFailed", self.call, "copy_object", "copy", **source)
        self.refused("PreconditionFailed", self.call, "delete_object", "f", IfMatchLastModifiedTime=when)
        done = self.call("delete_objects", Delete={"Objects": [{"Key": "f", "LastModifiedTime": when}]})
        self.assertEqual([error["Code"] for error in done["Errors"]], ["PreconditionFailed"])
        # A version id or an ETag settles which is meant.
        self.refused("304", self.get, "f", IfModifiedSince=when, VersionId=newest["VersionId"])
        self.assertEqual(self.get("f", IfUnmodifiedSince=when, IfMatch=newest["ETag"]), body)
        self.call("delete_object", "f", IfMatchLastModifiedTime=when, IfMatch=newest["ETag"])
        self.assertEqual(self.keys(), [])
