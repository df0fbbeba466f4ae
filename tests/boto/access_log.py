"""The access log, as `lanternvault log` shows it."""

import json
import os
import subprocess

from lab import KEY, Lab, client, send, signed
from scopes import issue, tenant_command


def run_log(*words, key=KEY):
    env = os.environ | {"AWS_ACCESS_KEY_ID": key[0], "AWS_SECRET_ACCESS_KEY": key[1]}
    return subprocess.run([os.environ["LANTERNVAULT"], "log", *words], capture_output=True, text=True, env=env)


def log(*words, key=KEY):
    ran = run_log("--json", *words, key=key)
    assert ran.returncode == 0, ran.stderr
    return [json.loads(line) for line in ran.stdout.splitlines()]


class AccessLog(Lab):
    def test_it_says_who_wrote_read_and_deleted_what(self):
        writer, reader, file = issue("--write-only"), issue("--read-only"), {"Bucket": self.bucket, "Key": "f"}
        put = client(writer).put_object(**file, Body=b"data")
        client(reader).get_object(**file, Range="bytes=1-2")
        self.refused("AccessDenied", client(reader).delete_object, **file)
        send("GET", client(reader).generate_presigned_url("get_object", file))
        receipt = f"/{self.bucket}/f?receipt="
        send("GET", receipt, signed("GET", receipt))
        self.call("copy_object", "copy", CopySource=file)
        self.call("put_bucket_acl", ACL="public-read")
        send("GET", f"/{self.bucket}/f")
        send("PUT", f"/{self.bucket}/f")
        self.call("delete_objects", Delete={"Objects": [{"Key": "f"}, {"Key": "copy", "ETag": "0"}], "Quiet": True})

        lines = log(f"s3://{self.bucket}/f")
        self.assertEqual(
            [(it["key_id"], it["operation"], it["status"]) for it in lines],
            [
                (writer[0], "PutObject", 200),
                (reader[0], "GetObject", 206),
                (reader[0], "DeleteObject", 403),
                (reader[0], "GetObject", 200),
                (KEY[0], "GetReceipt", 200),
                (KEY[0], "CopyObject", 200),
                (None, "GetObject", 200),
                (None, "PutObject", 403),
                (KEY[0], "DeleteObjects", 204),
            ],
        )
        first = [lines[0][it] for it in ["request_id", "version_id", "address"]]
        self.assertEqual(first, [put["ResponseMetadata"]["RequestId"], put["VersionId"], "127.0.0.1"])
        self.assertEqual(lines[1]["range"], "bytes 1-2/4")
        self.assertEqual([it["status"] for it in log(f"s3://{self.bucket}/copy")], [200, 412])
        self.assertEqual(log("--key-id", writer[0]), lines[:1])
        self.assertEqual(log(f"s3://{self.bucket}", "--days=0"), [])

    def test_only_its_tenant_s_unlimited_keys_read_it(self):
        for limits in [["--read-only"], ["--write-only"], ["--bucket", self.bucket]]:
            self.assertIn("does not allow", run_log(key=issue(*limits)).stderr)
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(send("GET", f"/{self.bucket}?access-log"), (403, "AccessDenied"))
        key = json.loads(tenant_command("add", "curious").stdout)
        self.assertEqual(log(f"s3://{self.bucket}", key=(key["access_key_id"], key["secret_access_key"])), [])
        path = "/?access-log=&since=yesterday"
        self.assertEqual(send("GET", path, signed("GET", path)), (400, "InvalidArgument"))

    def test_a_signed_request_is_logged_whatever_it_is_refused_for(self):
        path, file = f"/{self.bucket}/f", {"Bucket": self.bucket, "Key": "f"}
        older = client(signature="s3").generate_presigned_url("get_object", file)
        statuses = [
            send("PUT", path, signed("PUT", path, {"x-amz-storage-class": "GLACIER"}))[0],
            send("PUT", path, signed("PUT", path) | {"x-amz-meta-planted": "1"})[0],
            send("POST", path, signed("POST", path))[0],
            send("PATCH", path, signed("PATCH", path))[0],
            send("GET", older + "&receipt")[0],
        ]
        self.assertEqual(statuses, [501, 403, 501, 501, 403])
        self.assertEqual([(it["key_id"], it["status"]) for it in log(f"s3:/{path}")], [(KEY[0], it) for it in statuses])

    def test_only_a_copy_has_a_source(self):
        path = f"/{self.bucket}/f"
        send("DELETE", path, signed("DELETE", path, {"x-amz-copy-source": "abc/" + "x" * 1000}))
        self.assertEqual([it.get("source") for it in log(f"s3:/{path}")], [None])

    def test_a_key_s_name_cannot_forge_a_line(self):
        self.refused("NoSuchKey", self.get, 'x"}\n{"forged\x1b')
        self.assertEqual(log(f"s3://{self.bucket}")[-1]["key"], 'x"}\n{"forged\x1b')
        self.assertEqual(len(run_log(f"s3://{self.bucket}").stdout.splitlines()), 2)
