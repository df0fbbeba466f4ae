"""Files, their headers and their versions."""

import hashlib
import os
from datetime import timedelta
from urllib.error import HTTPError
from urllib.request import urlopen
from xml.etree import ElementTree

from botocore.exceptions import ClientError
from lab import ENDPOINT, Lab, at_once, b64, client, crc32, md5, send, signed


class Objects(Lab):
    def test_any_legal_key_and_size_comes_back_exactly(self):
        names = ["a b+c", "ünï/文件", "%2F?#&=", "/lead", "two//slashes/", "../up", "<\x01>", "k" * 1024]
        sizes = [0, 1, 1023, 1024, 65535, 65536, 65537, 300_000]
        files = {name: os.urandom(size) for name, size in zip(names, sizes)}
        tags = at_once(lambda name: self.put(name, files[name])["ETag"], files)
        self.assertEqual(tags, [f'"{md5(body)}"' for body in files.values()])
        self.assertEqual({name: self.get(name) for name in files}, files)
        self.assertEqual(self.keys(), sorted(names, key=str.encode))
        self.refused("KeyTooLongError", self.put, "k" * 1025)

    def test_a_listing_that_is_not_url_encoded_has_references_for_control_characters(self):
        name = "a\x01b\x1f"
        self.put(name, b"\x01", ContentType="application/xml")
        self.call("create_multipart_upload", name)
        for query in ["", "list-type=2", "versions=", "uploads="]:
            path = f"/{self.bucket}?{query}"
            self.assertIn(b"<Key>a&#1;b&#31;</Key>", send("GET", path, signed("GET", path))[1])
        self.assertEqual((self.keys(), self.get(name)), ([name], b"\x01"))

    def test_a_listing_that_is_not_url_encoded_keeps_carriage_returns(self):
        names = ["Icon\r", "a\r\nb/c"]
        at_once(lambda name: self.put(name, b"\r", ContentType="application/xml"), names)
        self.call("create_multipart_upload", names[0])
        self.call("put_bucket_acl", ACL="public-read")

        def listed(query, is_signed=True):
            path = f"/{self.bucket}?{query}"
            root = ElementTree.fromstring(send("GET", path, signed("GET", path) if is_signed else {})[1])
            return [it.text for tag in ["Key", "Prefix"] for it in root.findall(f"*/{{*}}{tag}")]

        for query in ["", "list-type=2", "versions="]:
            self.assertEqual(listed(query), names)
        self.assertEqual(listed("delimiter=%2F", is_signed=False), ["Icon\r", "a\r\nb/"])
        self.assertEqual((listed("uploads="), self.get(names[0])), (names[:1], b"\r"))
        done = self.call("delete_objects", Delete={"Objects": [{"Key": name} for name in names]})
        self.assertEqual(([it["Key"] for it in done["Deleted"]], self.keys()), (names, []))

    def test_a_key_that_xml_cannot_carry_can_be_sent_in_parts(self):
        upload = self.call("create_multipart_upload", "\x01")["UploadId"]
        parts = [{"PartNumber": 1, "ETag": self.call("upload_part", "\x01", UploadId=upload, PartNumber=1, Body=b"x")["ETag"]}]
        self.call("complete_multipart_upload", "\x01", UploadId=upload, MultipartUpload={"Parts": parts})
        self.assertEqual(self.get("\x01"), b"x")

    def test_the_upload_after_an_empty_one_gets_its_own_answer(self):
        self.put("f", b"first")
        # A save can outlast boto3's wait for a 100 Continue, which a refusal does not.
        for empty in [lambda: self.put("empty"), lambda: self.refused("PreconditionFailed", self.put, "f", IfMatch="no")]:
            empty()
            with self.assertRaises(ClientError) as caught:
                self.put("absent", b"x", IfMatch="*")
            self.assertEqual(caught.exception.response["ResponseMetadata"]["HTTPStatusCode"], 404)
            self.assertEqual(self.put("next", b"x")["ResponseMetadata"]["HTTPStatusCode"], 200)

    def test_headers_and_checksums_are_kept(self):
        kept = {"ContentType": "text/csv", "CacheControl": "no-cache", "Metadata": {"run": "7", "by": ""}}
        self.put("f", b"1,2", ChecksumAlgorithm="SHA256", **kept)
        head = self.call("head_object", "f", ChecksumMode="ENABLED")
        self.assertEqual({name: head[name] for name in kept}, kept)
        self.assertEqual(head["ChecksumSHA256"], b64(hashlib.sha256(b"1,2").digest()))
        overridden = self.call("get_object", "f", ResponseContentType="text/plain")
        self.assertEqual(overridden["ContentType"], "text/plain")
        found = self.call("get_object_attributes", "f", ObjectAttributes=["ETag", "ObjectSize"])
        self.assertEqual((found["ETag"], found["ObjectSize"]), (md5(b"1,2"), 3))

    def test_ranges_and_conditions(self):
        body = os.urandom(200_000)
        tag = self.put("f", body)["ETag"]
        ranges = {"0-0": body[:1], "65000-140000": body[65000:140001], "-5": body[-5:], "7-999999": body[7:]}
        for span, wanted in ranges.items():
            self.assertEqual(self.get("f", Range=f"bytes={span}"), wanted)
        self.refused("InvalidRange", self.get, "f", Range="bytes=200000-")
        when, second = self.call("head_object", "f")["LastModified"], timedelta(seconds=1)
        self.assertEqual(self.get("f", IfMatch=tag, IfModifiedSince=when - second), body)
        self.refused("304", self.get, "f", IfNoneMatch=tag)
        self.refused("304", self.get, "f", IfModifiedSince=when)
        self.refused("PreconditionFailed", self.get, "f", IfMatch='"other"')
        self.refused("PreconditionFailed", self.get, "f", IfUnmodifiedSince=when - second)

    def test_only_one_conditional_write_wins(self):
        path = f"/{self.bucket}/lock"
        take = lambda _: send("PUT", path, signed("PUT", path, {"If-None-Match": "*"}), b"mine")[0]
        statuses = sorted(at_once(take, range(16)))
        self.assertEqual(statuses[0], 200)
        self.assertLessEqual(set(statuses[1:]), {409, 412})
        self.refused("PreconditionFailed", self.put, "lock", b"x", IfMatch='"other"')
        self.put("lock", b"next", IfMatch=md5(b"mine"))
        self.assertEqual(self.get("lock"), b"next")
        self.refused("PreconditionFailed", self.put, "lock", b"x", IfNoneMatch=md5(b"next"))
        for key in ["lock", "absent"]:
            self.put(key, b"last", IfNoneMatch=md5(b"mine"))
            self.assertEqual(self.get(key), b"last")

    def test_access_versions_and_the_region_can_be_read_and_set_to_what_they_are(self):
        self.put("f")
        for kind, key in [("bucket", None), ("object", "f")]:
            self.call(f"put_{kind}_acl", key, ACL="private")
            acl = self.call(f"get_{kind}_acl", key)
            grants = [(grant["Grantee"]["ID"], grant["Permission"]) for grant in acl["Grants"]]
            self.assertEqual((acl["Owner"]["ID"], grants), ("lab", [("lab", "FULL_CONTROL")]))
            policy = {"Owner": acl["Owner"], "Grants": acl["Grants"]}
            self.call(f"put_{kind}_acl", key, AccessControlPolicy=policy)
            other = {"Grantee": {"Type": "CanonicalUser", "ID": "other"}, "Permission": "FULL_CONTROL"}
            for grants in [[], [other], acl["Grants"] + [other], [{**acl["Grants"][0], "Permission": "READ"}]]:
                wanted = {**policy, "Grants": grants}
                self.refused("NotImplemented", self.call, f"put_{kind}_acl", key, AccessControlPolicy=wanted)
            self.refused("NotImplemented", self.call, f"put_{kind}_acl", key, ACL="public-read-write")
        self.refused("NoSuchKey", self.call, "get_object_acl", "absent")
        region = self.call("get_bucket_location")["LocationConstraint"]
        self.call("create_bucket", CreateBucketConfiguration={"LocationConstraint": region})
        self.call("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})
        for wanted in [{"Status": "Suspended"}, {"Status": "Enabled", "MFADelete": "Enabled"}]:
            self.refused("NotImplemented", self.call, "put_bucket_versioning", VersioningConfiguration=wanted)

    def test_an_error_names_its_request(self):
        with self.assertRaises(HTTPError) as caught:
            urlopen(f"{ENDPOINT}/{self.bucket}/f")
        named = f"<RequestId>{caught.exception.headers['x-amz-request-id']}</RequestId>"
        self.assertIn(named, caught.exception.read().decode())

    def test_a_chunked_body_with_a_trailer_is_decoded(self):
        path = f"/{self.bucket}/f"
        headers = {
            "Content-Encoding": "gzip, aws-chunked",
            "X-Amz-Decoded-Content-Length": "5",
            "X-Amz-Trailer": "x-amz-checksum-crc32",
        }
        body = f"3\r\nabc\r\n2\r\nde\r\n0\r\nx-amz-checksum-crc32:{crc32(b'abcde')}\r\n\r\n"
        headers = signed("PUT", path, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        self.assertEqual(send("PUT", path, headers, body)[0], 200)
        got = self.call("get_object", "f")
        self.assertEqual((got["Body"].read(), got["ContentEncoding"]), (b"abcde", "gzip"))

    def test_presigned_urls_of_both_kinds_work(self):
        for signature in ["s3v4", "s3"]:
            names = {"Bucket": self.bucket, "Key": signature}
            url = lambda operation: client(signature=signature).generate_presigned_url(operation, names)
            self.assertEqual(send("PUT", url("put_object"), body=b"shared")[0], 200)
            self.assertEqual(send("GET", url("get_object")), (200, b"shared"))
            self.assertEqual(send("GET", url("get_object") + "&receipt")[0], 403)

    def test_overwriting_and_deleting_keep_what_was_paid_for(self):
        first, second = [self.put("f", body)["VersionId"] for body in [b"one", b"two"]]
        deletion = self.call("delete_object", "f")["VersionId"]
        self.refused("NoSuchKey", self.get, "f")
        self.assertEqual(self.keys(), [])
        listed = self.call("list_object_versions")
        self.assertEqual([v["VersionId"] for v in listed["Versions"]], [second, first])
        self.assertEqual([(d["VersionId"], d["IsLatest"]) for d in listed["DeleteMarkers"]], [(deletion, True)])
        self.refused("AccessDenied", self.call, "delete_object", "f", VersionId=first)
        self.assertEqual(self.get("f", VersionId=second), b"two")
        self.call("copy_object", "f", CopySource={"Bucket": self.bucket, "Key": "f", "VersionId": first})
        self.assertEqual(self.get("f"), b"one")

    def test_a_copy_keeps_or_replaces_the_headers(self):
        body, source = os.urandom(150_000), f"{self.bucket}/from here"
        self.put("from here", body, Metadata={"a": "1"})
        self.call("copy_object", "kept", CopySource=source, Metadata={"b": "2"})
        self.call("copy_object", "new", CopySource=source, Metadata={"b": "2"}, MetadataDirective="REPLACE")
        for key, metadata in [("kept", {"a": "1"}), ("new", {"b": "2"})]:
            got = self.call("get_object", key)
            self.assertEqual((got["Body"].read(), got["Metadata"]), (body, metadata))
        self.refused("InvalidRequest", self.call, "copy_object", "from here", CopySource=source)
        self.refused("PreconditionFailed", self.call, "copy_object", "x", CopySource=source, CopySourceIfMatch="no")

    def test_listings_page_through_folders_and_a_bucket_goes_once_it_is_empty(self):
        names = ["a", "b/1", "b/2", "b/c/3", "b0", "c d/4", "e"]
        at_once(self.put, names)
        for operation in ["list_objects", "list_objects_v2", "list_object_versions"]:
            for prefix, wanted in [("", ["a", "b/", "b0", "c d/", "e"]), ("b/", ["b/1", "b/2", "b/c/"])]:
                pages = self.s3.get_paginator(operation).paginate(
                    Bucket=self.bucket, Prefix=prefix, Delimiter="/", PaginationConfig={"PageSize": 1}
                )
                items = [i for p in pages for part in ["Contents", "Versions", "CommonPrefixes"] for i in p.get(part, [])]
                self.assertEqual([item.get("Key") or item["Prefix"] for item in items], wanted)
        self.refused("BucketNotEmpty", self.call, "delete_bucket")
        done = self.call("delete_objects", Delete={"Objects": [{"Key": key} for key in names + ["absent"]]})
        self.assertEqual((len(done["Deleted"]), done.get("Errors")), (len(names) + 1, None))
        self.call("delete_bucket")
        self.refused("NoSuchBucket", self.put, "late")
        self.assertNotIn(self.bucket, [bucket["Name"] for bucket in self.s3.list_buckets()["Buckets"]])
