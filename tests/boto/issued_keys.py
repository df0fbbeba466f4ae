"""The keys that a lab issues by itself."""

import json
import os
import subprocess
from typing import Any

import scopes
from lab import KEY, client, send, signed

Key = tuple[str, str]


def command(*words: str, key: Key = KEY) -> subprocess.CompletedProcess[str]:
    environment = {**os.environ, "AWS_ACCESS_KEY_ID": key[0], "AWS_SECRET_ACCESS_KEY": key[1]}
    line = [os.environ["LANTERNVAULT"], *words, "--json"]
    return subprocess.run(line, capture_output=True, text=True, env=environment, check=False)


def lines(*words: str) -> list[dict[str, Any]]:
    ran = command(*words)
    assert ran.returncode == 0, ran.stderr
    return [json.loads(line) for line in ran.stdout.splitlines()]


def pair(key: dict[str, Any]) -> Key:
    return key["access_key_id"], key["secret_access_key"]


def issue(*limits: str) -> Key:
    return pair(lines("access-key", "issue", "--for=1d", *limits)[0])


def status(method: str, path: str, key: Key = KEY) -> int:
    return int(send(method, path, signed(method, path, key=key))[0])


class IssuedKeys(scopes.Limited):
    def setUp(self) -> None:
        super().setUp()
        for name in ["f", "run-1", "run-1/a", "run-17/a"]:
            self.put(name, b"secret")
        self.folder = f"s3://{self.bucket}/run-1"

    def test_a_key_for_a_folder_does_nothing_outside_it(self) -> None:
        key = issue(self.folder, "--read-write")
        guest, here = client(key), {"Bucket": self.bucket}
        calls = scopes.attempts(self.s3, self.bucket, self.s3)
        upload = self.call("create_multipart_upload", "new")["UploadId"]
        own = {**here, "Key": "run-1/b", "UploadId": self.call("create_multipart_upload", "run-1/b")["UploadId"]}
        before = self.state()
        harmless = ["head_bucket", "get_bucket_location", "get_bucket_versioning", "create_bucket"]
        for name, arguments in [call for kind in calls.values() for call in kind]:
            if name == "delete_objects":
                self.assertEqual([it["Code"] for it in guest.delete_objects(**arguments)["Errors"]], ["AccessDenied"])
            elif name in harmless and arguments == here:
                getattr(guest, name)(**arguments)
            else:
                self.refused("403" if name == "head_object" else "AccessDenied", getattr(guest, name), **arguments)
        for name in ["run-1", "run-17/a"]:
            source = {**here, "Key": name}
            self.refused("AccessDenied", guest.get_object, **source)
            self.refused("AccessDenied", guest.list_objects_v2, **here, Prefix=name)
            self.refused("AccessDenied", guest.copy_object, **here, Key="run-1/b", CopySource=source)
            self.refused("AccessDenied", guest.upload_part_copy, **own, PartNumber=1, CopySource=source)
        self.refused("NoSuchUpload", guest.list_parts, **{**own, "UploadId": upload})
        for query in ["/f?receipt=", "/f?deletions=", "?ends=", "?overview=", "/run-1/a?overview=", "?ends=&prefix=run-1"]:
            self.assertEqual(status("GET", f"/{self.bucket}{query}", key), 403, query)
        self.assertEqual(self.state(), before)

    def test_a_key_for_a_folder_does_everything_inside_it(self) -> None:
        guest, here = client(issue(self.folder, "--read-write")), {"Bucket": self.bucket}
        guest.copy_object(**here, Key="run-1/b", CopySource={**here, "Key": "run-1/a"})
        guest.put_object(**here, Key="run-1/c", Body=b"new")
        outcome = guest.delete_objects(**here, Delete={"Objects": [{"Key": "run-1/a"}, {"Key": "f"}]})
        self.assertEqual([[it["Key"] for it in outcome[kind]] for kind in ["Deleted", "Errors"]], [["run-1/a"], ["f"]])
        listed = guest.list_objects_v2(**here, Prefix="run-1/", StartAfter="a")["Contents"]
        self.assertEqual([it["Key"] for it in listed], ["run-1/b", "run-1/c"])
        versions = guest.list_object_versions(**here, Prefix="run-1/", KeyMarker="a")["Versions"]
        self.assertEqual([it["Key"] for it in versions], ["run-1/a", "run-1/b", "run-1/c"])

    def test_a_key_only_reads_by_default_and_the_widest_administers_nothing(self) -> None:
        self.can_only(client(issue(f"s3://{self.bucket}")), "probe", "read", "inspect")
        widest = issue("--all-buckets", "--read-write")
        self.can_only(client(widest), "probe", "read", "inspect", "upload", "modify")
        for words in [["list"], ["issue", self.folder, "--for=1h"], ["revoke", widest[0]]]:
            self.assertIn("403 AccessDenied", command("access-key", *words, key=widest).stderr)

    def test_keys_end_with_their_issuer_and_no_other_tenant_sees_them(self) -> None:
        stolen, kept = scopes.issue(), issue(self.folder, "--name=Ada & co, Tromsø")
        spare = pair(json.loads(command("access-key", "issue", self.folder, "--for=1d", key=stolen).stdout))
        file = f"/{self.bucket}/run-1/a"
        self.assertEqual(status("GET", file, spare), 200)
        self.assertIn("ask whoever runs the gateway", command("access-key", "revoke", KEY[0], key=stolen).stderr)
        self.assertEqual(json.loads(scopes.tenant_command("revoke-key", stolen[0]).stdout)["also_revoked"], [spare[0]])

        stranger = pair(json.loads(scopes.tenant_command("add", "stranger").stdout))
        self.assertNotIn(kept[0], command("access-key", "list", key=stranger).stdout)
        self.assertIn("no such access key", command("access-key", "revoke", kept[0], key=stranger).stderr)
        self.assertEqual([status("GET", file, key) for key in [spare, kept]], [403, 200])

        listed = {it["access_key_id"]: it for it in lines("access-key", "list")}
        self.assertEqual((listed[kept[0]]["name"], listed[kept[0]]["scope"]["prefix"]), ("Ada & co, Tromsø", "run-1/"))
        self.assertNotIn(kept[1], json.dumps(listed))
        logged = [(it["key_id"], it["operation"]) for it in lines("log") if it.get("target_key_id") == spare[0]]
        self.assertEqual(logged, [(stolen[0], "IssueAccessKey")])

    def test_bad_input_is_named_and_issues_no_key(self) -> None:
        before = lines("access-key", "list")
        for words, why in [
            ([self.folder], "--until"),
            (["--for=1d"], "--all-buckets"),
            ([self.folder, "--until=2001-01-01"], "in the future"),
            ([self.folder, "--until=01/02/2999"], "write the date as"),
            ([self.folder, "--for=30"], "with its unit"),
            ([self.folder + "/*", "--for=1d"], "a folder's name"),
            (["s3://No_Bucket", "--for=1d"], "cannot be a bucket's name"),
            ([self.folder, "--for=1d", "--name=two\nlines"], "one line"),
            ([self.folder, "--for=1d", "--read-only", "--read-write"], "cannot be used with"),
        ]:
            ran = command("access-key", "issue", *words)
            self.assertTrue(ran.returncode and why in ran.stderr, (words, ran.stderr))
        good = "?access=read-only&access-keys=&until=2999-01-01"
        self.assertEqual(status("POST", f"/{good}&buckt=typo"), 501)
        for path in [f"/{self.bucket}{good}", f"/{good}&bucket=", f"/{good}&prefix=a", f"/{good}&bucket=abc&prefix="]:
            self.assertEqual(status("POST", path), 400, path)
        self.assertEqual(send("POST", f"/{good}")[0], 403)
        self.assertEqual(lines("access-key", "list"), before)
