"""Tags on files and buckets."""

import json

from lab import Lab, at_once, client, send, signed
from scopes import tenant_command


def tag_set(tags):
    return {"TagSet": [{"Key": key, "Value": value} for key, value in tags]}


class Tags(Lab):
    def tags(self, key, **more):
        return {tag["Key"]: tag["Value"] for tag in self.call("get_object_tagging", key, **more)["TagSet"]}

    def tag(self, key, tags, **more):
        return self.call("put_object_tagging", key, Tagging=tag_set(tags), **more)

    def count(self, key):
        return self.call("head_object", key)["ResponseMetadata"]["HTTPHeaders"].get("x-amz-tagging-count")

    def test_an_upload_brings_its_tags(self):
        self.put("whole", Tagging="run=17&a+b=%C3%A9%26%3C&bare")
        self.assertEqual((self.tags("whole"), self.count("whole")), ({"run": "17", "a b": "é&<", "bare": ""}, "3"))
        upload = self.call("create_multipart_upload", "parts", Tagging="run=18")["UploadId"]
        part = self.call("upload_part", "parts", UploadId=upload, PartNumber=1, Body=b"data")
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
        self.call("complete_multipart_upload", "parts", UploadId=upload, MultipartUpload=parts)
        self.assertEqual(self.tags("parts"), {"run": "18"})

    def test_tags_belong_to_one_version_and_change_nothing_else(self):
        old, new = [self.put("f", body, Tagging="state=raw")["VersionId"] for body in [b"old", b"new"]]
        versions = self.call("list_object_versions")["Versions"]
        self.assertEqual(self.tag("f", [("state", "bad"), ("by", "me")], VersionId=old)["VersionId"], old)
        self.assertEqual(self.tags("f"), {"state": "raw"})
        self.assertEqual(self.call("delete_object_tagging", "f")["VersionId"], new)
        self.assertEqual((self.tags("f"), self.count("f")), ({}, None))
        self.assertEqual(self.tags("f", VersionId=old), {"state": "bad", "by": "me"})
        listed = self.call("list_object_versions")
        self.assertEqual((listed["Versions"], listed.get("DeleteMarkers"), self.get("f")), (versions, None, b"new"))

    def test_a_change_that_is_retried_while_it_is_in_flight_is_charged_once(self):
        key = json.loads(tenant_command("add", "retrier", "--credits=1000000000").stdout)
        key = key["access_key_id"], key["secret_access_key"]
        quote = lambda: json.loads(send("POST", "/?quote=", signed("POST", "/?quote=", key=key), b"[0]")[1])
        self.s3 = client(key)
        self.call("create_bucket")
        self.put("f")
        before = quote()
        at_once(lambda _: self.tag("f", [("state", "good")]), range(8))
        self.assertEqual(quote()["spent"], before["spent"] + before["price"])

    def test_a_copy_takes_the_present_tags_unless_it_replaces_them(self):
        self.put("f", b"data", Tagging="state=raw")
        self.tag("f", [("state", "reduced")])
        source = {"CopySource": f"{self.bucket}/f"}
        self.call("copy_object", "kept", **source)
        self.call("copy_object", "f", TaggingDirective="REPLACE", Tagging="state=final", **source)
        self.assertEqual((self.tags("kept"), self.tags("f")), ({"state": "reduced"}, {"state": "final"}))

    def test_bad_tags_are_refused_and_change_nothing(self):
        most = [(str(n) * 128, "é" * 256) for n in range(10)]
        self.put("f")
        self.tag("f", most)
        for bad in [most + [("one", "more")], [("k" * 129, "")], [("k", "v" * 257)], [("k", "1"), ("k", "2")]]:
            self.refused("InvalidTag", self.tag, "f", bad)
        for bad in ["=empty", "k=%01", "k=1&k=2"]:
            self.refused("InvalidTag", self.put, "f", Tagging=bad)
            self.refused("InvalidTag", self.call, "create_multipart_upload", "f", Tagging=bad)
        path = f"/{self.bucket}/f?tagging"
        self.assertEqual(send("PUT", path, signed("PUT", path), "<Tagging>"), (400, "MalformedXML"))
        self.assertEqual(self.tags("f"), dict(most))
        self.refused("NoSuchKey", self.tag, "absent", [])
        marker = self.call("delete_object", "f")["VersionId"]
        self.refused("MethodNotAllowed", self.tag, "f", [], VersionId=marker)

    def test_a_bucket_has_tags_until_they_or_it_are_deleted(self):
        most = tag_set((f"{n:02}", "v") for n in range(50))
        for remove in [["delete_bucket_tagging"], ["delete_bucket", "create_bucket"]]:
            self.call("put_bucket_tagging", Tagging=most)
            self.refused("InvalidTag", self.call, "put_bucket_tagging", Tagging=tag_set((str(n), "") for n in range(51)))
            self.assertEqual(self.call("get_bucket_tagging")["TagSet"], most["TagSet"])
            for operation in remove:
                self.call(operation)
            self.refused("NoSuchTagSet", self.call, "get_bucket_tagging")

    def test_a_presigned_url_neither_opens_the_tags_nor_drops_them(self):
        self.put("f", Tagging="secret=yes")
        named = {"Bucket": self.bucket, "Key": "f"}
        for s3 in [self.s3, client(signature="s3")]:
            url = s3.generate_presigned_url("get_object", named)
            self.assertEqual(send("GET", url + "&tagging"), (403, "SignatureDoesNotMatch"))
        path = f"/{self.bucket}/f?x-amz-tagging=a%3Db"
        self.assertEqual(send("PUT", path, signed("PUT", path)), (501, "NotImplemented"))
