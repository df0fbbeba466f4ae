"""Access keys with limits. They are issued here as a gateway's operator would issue them."""

import json
import os
import subprocess
import time
import uuid

from botocore.exceptions import ClientError
from lab import KEY, MIB, Lab, at_once, client, send, signed, spooled

POLICY = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
CORS = {"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]}


def tenant_command(*words):
    command = [os.environ["LANTERNVAULT"], "gateway", "tenant", *words, "--json"]
    return subprocess.run(command, capture_output=True, text=True)


def issue(*limits):
    key = json.loads(tenant_command("issue-key", "lab", *limits).stdout)
    return key["access_key_id"], key["secret_access_key"]


def attempts(owner, bucket, uploader):
    """Every operation that there is, by its kind. `bucket` has a file called f."""
    file, new = {"Bucket": bucket, "Key": "f"}, {"Bucket": bucket, "Key": "new"}
    upload = {**new, "UploadId": uploader.create_multipart_upload(**new)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": owner.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}]
    spare = {**new, "UploadId": uploader.create_multipart_upload(**new)["UploadId"]}
    doomed = {**new, "UploadId": uploader.create_multipart_upload(**new)["UploadId"]}
    etag, only = owner.head_object(**file)["ETag"], {"Bucket": bucket}
    policy = json.dumps({"Statement": {**POLICY, "Resource": f"arn:aws:s3:::{bucket}/*"}})
    of_bucket = "list_object_versions list_multipart_uploads get_bucket_acl get_bucket_versioning get_bucket_policy"
    return {
        "probe": [("head_bucket", only), ("get_bucket_location", only)],
        "read": [("get_object", file), ("head_object", file), ("list_objects", only), ("list_objects_v2", only)],
        "inspect": [
            *[(name, only) for name in [*of_bucket.split(), "get_bucket_policy_status", "get_bucket_cors", "get_bucket_tagging"]],
            ("get_object_acl", file),
            ("get_object_tagging", file),
            ("get_object_attributes", {**file, "ObjectAttributes": ["ETag"]}),
            ("list_parts", spare),
        ],
        "upload": [
            ("create_bucket", only),
            ("put_object", {**new, "Key": uuid.uuid4().hex, "IfNoneMatch": "*"}),
            ("create_multipart_upload", new),
            ("upload_part", {**spare, "PartNumber": 1, "Body": b"more"}),
            ("complete_multipart_upload", {**upload, "MultipartUpload": {"Parts": parts}}),
            ("abort_multipart_upload", doomed),
        ],
        "modify": [
            ("put_object", {**file, "Body": b"secret", "IfMatch": etag}),
            ("copy_object", {**new, "CopySource": file}),
            ("upload_part_copy", {**spare, "PartNumber": 2, "CopySource": file}),
            ("put_object_acl", {**file, "ACL": "private"}),
            ("put_object_tagging", {**file, "Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}),
            ("delete_object_tagging", file),
            ("delete_object", new),
            ("delete_objects", {**only, "Delete": {"Objects": [{"Key": "f"}]}}),
        ],
        "administer": [
            ("create_bucket", {**only, "ACL": "public-read"}),
            ("put_bucket_acl", {**only, "ACL": "public-read"}),
            ("put_bucket_policy", {**only, "Policy": policy}),
            ("delete_bucket_policy", only),
            ("put_bucket_cors", {**only, "CORSConfiguration": CORS}),
            ("delete_bucket_cors", only),
            ("put_bucket_tagging", {**only, "Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}),
            ("delete_bucket_tagging", only),
            ("put_bucket_versioning", {**only, "VersioningConfiguration": {"Status": "Enabled"}}),
            ("delete_bucket", only),
        ],
    }


class Limited(Lab):
    def state(self):
        """All that a refused request could have changed."""
        calls = ["list_object_versions", "list_multipart_uploads", "get_bucket_acl", "get_bucket_policy_status"]
        return [{**self.call(name), "ResponseMetadata": None} for name in calls]

    def can_only(self, s3, *kinds):
        def status(operation, arguments):
            try:
                return getattr(s3, operation)(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
            except ClientError as error:
                return error.response["ResponseMetadata"]["HTTPStatusCode"]

        calls = attempts(self.s3, self.bucket, s3 if "upload" in kinds else self.s3)
        before = self.state()
        for kind in calls.keys() - kinds:
            for call in calls[kind]:
                self.assertEqual(status(*call), 403, call)
        self.assertEqual(self.state(), before)
        for kind in kinds:
            for call in calls[kind]:
                is_unset = call[0] in ["get_bucket_policy", "get_bucket_cors", "get_bucket_tagging"]
                self.assertIn(status(*call), [404] if is_unset else [200, 204], call)


class Scopes(Limited):
    def setUp(self):
        super().setUp()
        self.put("f", b"secret")

    def additions(self, key):
        """The answers to a request for a receipt, and for a quote."""
        receipt = f"/{self.bucket}/f?receipt="
        return [
            send("GET", receipt, signed("GET", receipt, key=key))[0],
            send("POST", "/?quote=", signed("POST", "/?quote=", key=key), b"[]")[0],
        ]

    def renewal_calls(self, key):
        """The answers to a dated listing, and to looking at, switching and hastening renewal."""
        calls = [("GET", "ends="), ("GET", "renewal="), ("PUT", "renewal=off"), ("POST", "renewal=")]
        calls = [(method, f"/{self.bucket}?{query}") for method, query in calls]
        return [send(*call, signed(*call, key=key))[0] for call in calls]

    def test_only_an_unlimited_key_decides_on_renewal(self):
        self.assertEqual(self.renewal_calls(issue("--read-only")), [200, 200, 403, 403])
        self.assertEqual(self.renewal_calls(issue("--bucket", self.bucket)), [200, 200, 403, 403])
        self.assertEqual(self.renewal_calls(issue("--bucket", "another")), [403] * 4)
        self.assertEqual(self.renewal_calls(issue("--write-only")), [403] * 4)
        self.assertEqual(self.renewal_calls(KEY), [200] * 4)
        for path in [f"/{self.bucket}?renewal=maybe", f"/{self.bucket}/f?renewal=on", "/?renewal=on"]:
            self.assertEqual(send("PUT", path, signed("PUT", path))[0], 400, path)
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read")
        for query in ["ends=", "renewal="]:
            self.assertEqual(send("GET", f"/{self.bucket}?{query}", {})[0], 403, query)

    def test_a_read_only_key_changes_nothing(self):
        key = issue("--read-only")
        self.can_only(client(key), "probe", "read", "inspect")
        self.assertEqual(self.additions(key), [200, 200])
        with self.assertRaisesRegex(ClientError, "AccessDenied.*is read-only.*PutObject"):
            client(key).put_object(Bucket=self.bucket, Key="f")

    def test_a_write_only_key_learns_nothing_and_deletes_nothing(self):
        key = issue("--write-only")
        self.can_only(client(key), "probe", "upload")
        self.assertEqual(self.additions(key), [403, 200])
        self.refused("AccessDenied", client(key).list_buckets)
        env = os.environ | {"AWS_ACCESS_KEY_ID": key[0], "AWS_SECRET_ACCESS_KEY": key[1]}
        subprocess.run(["aws", "s3", "cp", "-", f"s3://{self.bucket}/parts"], input=bytes(9 * MIB), env=env, check=True)
        self.assertEqual(self.call("head_object", "parts")["ContentLength"], 9 * MIB)

    def test_a_write_only_key_replaces_no_file_but_can_retry_its_own(self):
        s3, other = client(issue("--write-only")), client(issue("--write-only"))
        put = lambda s3, key, body, **more: s3.put_object(Bucket=self.bucket, Key=key, Body=body, **more)["VersionId"]
        late = {"Bucket": self.bucket, "Key": "own"}
        late["UploadId"] = s3.create_multipart_upload(**late)["UploadId"]
        parts = [{"PartNumber": 1, "ETag": s3.upload_part(**late, PartNumber=1, Body=b"part")["ETag"]}]
        (version,) = set(at_once(lambda _: put(s3, "own", b"data"), range(4)))
        before = self.state()
        self.assertEqual(put(s3, "own", b"data"), version)
        for guess in [b"secret", b"wrong"]:
            self.refused("AccessDenied", put, s3, "f", guess)
        self.refused("AccessDenied", put, s3, "own", b"other")
        self.refused("AccessDenied", put, s3, "own", b"data", Metadata={"a": "b"})
        self.refused("AccessDenied", put, other, "own", b"data")
        self.refused("AccessDenied", s3.create_multipart_upload, Bucket=self.bucket, Key="f")
        self.refused("AccessDenied", s3.complete_multipart_upload, **late, MultipartUpload={"Parts": parts})
        self.assertEqual(self.state(), before)

    def test_a_write_only_key_can_do_nothing_with_the_id_of_another_s_upload(self):
        s3 = client(issue("--write-only"))
        for name, sender in [("owner's", self.s3), ("instrument's", client(issue("--write-only")))]:
            upload = {"Bucket": self.bucket, "Key": name}
            upload["UploadId"] = sender.create_multipart_upload(**upload)["UploadId"]
            parts = [{"PartNumber": 1, "ETag": sender.upload_part(**upload, PartNumber=1, Body=b"secret")["ETag"]}]
            complete = lambda s3: s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["VersionId"]
            self.refused("NoSuchUpload", s3.upload_part, **upload, PartNumber=1, Body=b"planted")
            self.refused("NoSuchUpload", s3.abort_multipart_upload, **upload)
            self.refused("NoSuchUpload", complete, s3)
            self.assertEqual(complete(sender), complete(sender))
            self.refused("NoSuchUpload", complete, s3)

    def test_a_write_only_key_s_part_is_treated_like_any_other_even_if_it_has_guessed_it(self):
        key, named, secret = issue("--write-only"), {"Bucket": self.bucket, "Key": "late"}, os.urandom(17 * MIB)
        spent = lambda: json.loads(send("POST", "/?quote=", signed("POST", "/?quote=", key=key), b"[]")[1])["spent"]
        upload = client(key).create_multipart_upload(**named)["UploadId"]
        self.put("late", secret)
        before, deadline = spent(), time.monotonic() + 120
        client(key).upload_part(**named, UploadId=upload, PartNumber=1, Body=secret)
        while spooled(upload):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        self.assertEqual(spent(), before)

    def test_a_key_for_one_bucket_has_its_files_but_not_its_settings(self):
        key = issue("--bucket", self.bucket)
        self.assertEqual([it["Name"] for it in client(key).list_buckets()["Buckets"]], [self.bucket])
        self.assertEqual(self.additions(key), [200, 200])
        self.assertEqual(self.additions(issue("--bucket", self.bucket, "--read-only")), [200, 403])
        self.can_only(client(key), "probe", "read", "inspect", "upload", "modify")

    def test_a_key_for_another_bucket_cannot_even_copy_from_this_one(self):
        own = {"Bucket": self.bucket[:-1], "Key": "stolen"}
        key = issue("--bucket", own["Bucket"])
        s3, source = client(key), {"Bucket": self.bucket, "Key": "f"}
        self.can_only(s3)
        self.assertEqual(self.additions(key)[0], 403)
        s3.create_bucket(Bucket=own["Bucket"])
        upload = s3.create_multipart_upload(**own)["UploadId"]
        for source in [source, {**source, "Bucket": "absent"}]:
            self.refused("AccessDenied", s3.copy_object, **own, CopySource=source)
            self.refused("AccessDenied", s3.upload_part_copy, **own, UploadId=upload, PartNumber=1, CopySource=source)
        self.assertEqual(s3.list_objects_v2(Bucket=own["Bucket"])["KeyCount"], 0)

    def test_a_presigned_url_has_the_limits_of_its_key(self):
        reader, writer = issue("--read-only"), issue("--write-only")
        for signature in ["s3", "s3v4"]:
            url = lambda key, call: client(key, signature).generate_presigned_url(call, {"Bucket": self.bucket, "Key": "f"})
            self.assertEqual(send("PUT", url(reader, "put_object")), (403, "AccessDenied"))
            self.assertEqual(send("DELETE", url(writer, "delete_object")), (403, "AccessDenied"))
            self.assertEqual(send("GET", url(writer, "get_object")), (403, "AccessDenied"))
            self.assertEqual(send("GET", url(reader, "get_object")), (200, b"secret"))

    def test_an_operation_that_is_not_classified_is_refused_to_the_owner_too(self):
        with self.assertRaisesRegex(ClientError, "NotImplemented.*GetBucketWebsite is not supported"):
            client(KEY).get_bucket_website(Bucket=self.bucket)

    def test_a_key_with_impossible_limits_is_not_issued(self):
        before = tenant_command("list").stdout
        for limits in [["--read-only", "--write-only"], ["--bucket", "A/b"], ["--bucket", ""]]:
            self.assertNotEqual(tenant_command("issue-key", "lab", *limits).returncode, 0)
        self.assertEqual(tenant_command("list").stdout, before)
