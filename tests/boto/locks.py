"""Object Lock: what is shown, who may change it, what it sets aside, and what is refused."""

import json
import time
import uuid
from datetime import UTC, datetime, timedelta
from typing import Any

from botocore.exceptions import ClientError
from lab import Lab, at_once, client, send, signed
from scopes import tenant_command


def date(year: int) -> datetime:
    return datetime(year, 1, 1, tzinfo=UTC)


def lock(mode: str, year: int) -> dict[str, Any]:
    return {"ObjectLockMode": mode, "ObjectLockRetainUntilDate": date(year)}


class Locks(Lab):
    """Each test has a tenant of its own, so that nothing else moves its credit."""

    def setUp(self) -> None:
        self.tenant = self.bucket = uuid.uuid4().hex
        self.key = self.key_from("add", self.tenant, "--credits", str(1 << 40))
        self.s3 = client(self.key)
        self.call("create_bucket", ObjectLockEnabledForBucket=True)

    def key_from(self, *words: str) -> tuple[str, str]:
        key = json.loads(tenant_command(*words).stdout)
        return key["access_key_id"], key["secret_access_key"]

    def ask(self, method: str, path: str, headers: dict[str, str] | None = None, body: bytes = b"") -> Any:
        return send(method, path, signed(method, path, headers, key=self.key), body)

    def account(self) -> Any:
        return json.loads(self.ask("POST", "/?quote=", body=b"[]")[1])

    def retain(self, key: str, mode: str, until: datetime, **more: Any) -> None:
        self.call("put_object_retention", key, Retention={"Mode": mode, "RetainUntilDate": until}, **more)

    def hold(self, key: str, status: str, **more: Any) -> None:
        self.call("put_object_legal_hold", key, LegalHold={"Status": status}, **more)

    def set_default(self, **default: Any) -> dict[str, Any]:
        configuration = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": default}}
        self.call("put_object_lock_configuration", ObjectLockConfiguration=configuration)
        return configuration

    def shown(self, key: str, **more: Any) -> dict[str, Any]:
        return {name: it for name, it in self.call("head_object", key, **more).items() if name.startswith("ObjectLock")}

    def upload_in_parts(self, key: str, **more: Any) -> None:
        upload = self.call("create_multipart_upload", key, **more)["UploadId"]
        etag = self.call("upload_part", key, UploadId=upload, PartNumber=1, Body=b"x")["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        self.call("complete_multipart_upload", key, UploadId=upload, MultipartUpload=parts)

    def test_a_new_file_has_its_own_lock_or_the_default_and_never_its_source_s(self) -> None:
        own, source = {**lock("COMPLIANCE", 2140), "ObjectLockLegalHoldStatus": "ON"}, f"{self.bucket}/put"
        self.put("put", **own)
        self.call("copy_object", "copy", CopySource=source, **own)
        self.upload_in_parts("parts", **own)
        self.assertEqual([self.shown(key) for key in self.keys()], [own] * 3)
        self.call("copy_object", "copy", CopySource=source)
        self.assertEqual(self.shown("copy"), {})
        self.refused("NoSuchObjectLockConfiguration", self.call, "get_object_retention", "copy")

        configuration = self.set_default(Mode="GOVERNANCE", Days=30)
        self.call("create_bucket", ObjectLockEnabledForBucket=True)
        self.assertEqual(self.call("get_object_lock_configuration")["ObjectLockConfiguration"], configuration)
        began = datetime.now(UTC) - timedelta(seconds=1)
        self.call("copy_object", "copy", CopySource=source)
        self.put("put")
        self.upload_in_parts("parts")
        for key in self.keys():
            retention = self.call("get_object_retention", key)["Retention"]
            self.assertEqual(retention["Mode"], "GOVERNANCE")
            self.assertTrue(began < retention["RetainUntilDate"] - timedelta(days=30) < datetime.now(UTC))

    def test_compliance_can_only_be_lengthened(self) -> None:
        version = self.put("f", b"data", **lock("COMPLIANCE", 2140))["VersionId"]
        force = {"BypassGovernanceRetention": True, "VersionId": version}
        self.refused("AccessDenied", self.retain, "f", "COMPLIANCE", date(2139), **force)
        self.refused("AccessDenied", self.retain, "f", "GOVERNANCE", date(2141), **force)
        self.refused("AccessDenied", self.call, "put_object_retention", "f", Retention={}, **force)
        self.refused("AccessDenied", self.call, "delete_object", "f", **force)
        self.call("delete_object", "f")
        self.refused("BucketNotEmpty", self.call, "delete_bucket")
        self.retain("f", "COMPLIANCE", date(2141), VersionId=version)
        self.assertEqual(self.shown("f", VersionId=version), lock("COMPLIANCE", 2141))
        self.assertEqual(self.get("f", VersionId=version), b"data")

    def test_a_retention_binds_nobody_after_its_date(self) -> None:
        self.put("f")
        until = datetime.now(UTC) + timedelta(seconds=20)
        self.retain("f", "COMPLIANCE", until)
        self.call("delete_object", "f")
        time.sleep(max(0, (until - datetime.now(UTC)).total_seconds()) + 0.1)
        self.call("delete_bucket")

    def test_only_a_key_with_no_limits_shortens_governance_or_removes_a_hold(self) -> None:
        self.put("f")
        owner, self.s3 = self.s3, client(self.key_from("issue-key", self.tenant, "--bucket", self.bucket))
        self.retain("f", "GOVERNANCE", date(2140))
        self.hold("f", "ON")
        self.refused("AccessDenied", self.retain, "f", "GOVERNANCE", date(2139), BypassGovernanceRetention=True)
        self.refused("AccessDenied", self.hold, "f", "OFF")
        self.refused("AccessDenied", self.set_default, Mode="GOVERNANCE", Days=1)
        self.refused("AccessDenied", self.call, "create_bucket", ObjectLockEnabledForBucket=True)
        self.s3 = owner
        self.refused("AccessDenied", self.retain, "f", "GOVERNANCE", date(2139))
        self.retain("f", "GOVERNANCE", date(2139), BypassGovernanceRetention=True)
        self.hold("f", "OFF")
        self.assertEqual(self.shown("f"), lock("GOVERNANCE", 2139))
        self.assertEqual(self.call("get_object_legal_hold", "f")["LegalHold"], {"Status": "OFF"})

    def test_a_write_only_key_gets_the_default_and_its_retry_succeeds(self) -> None:
        self.set_default(Mode="COMPLIANCE", Years=5)
        owner, self.s3 = self.s3, client(self.key_from("issue-key", self.tenant, "--write-only"))
        self.assertEqual(self.put("f", b"x")["VersionId"], self.put("f", b"x")["VersionId"])
        self.refused("AccessDenied", self.put, "g", **lock("COMPLIANCE", 2140))
        self.s3 = owner
        self.assertEqual(self.shown("f")["ObjectLockMode"], "COMPLIANCE")

    def test_the_price_is_set_aside_or_the_lock_is_refused(self) -> None:
        self.put("f", bytes(50_000))
        before = self.account()
        self.retain("f", "GOVERNANCE", date(2140))
        locked = self.account()
        renewals = (date(2140) - datetime.now(UTC)).total_seconds() / before["outlook"]["renewal_s"]
        self.assertAlmostEqual(locked["set_aside"] / before["outlook"]["renewal_price"], renewals - 1.5, delta=0.6)
        self.assertEqual(locked["balance"] + locked["spent"] + locked["set_aside"], 1 << 40)
        self.retain("f", "GOVERNANCE", date(2140))
        self.assertEqual(self.account()["spent"], locked["spent"], "a retry was charged for")

        tenant_command("debit", self.tenant, str(locked["balance"] - locked["spent"])).check_returncode()
        self.refused("AccountProblem", self.retain, "f", "GOVERNANCE", date(2240))
        self.refused("AccountProblem", self.put, "g", **lock("GOVERNANCE", 9000))
        self.refused("AccountProblem", self.put, "g", bytes(200_000))
        self.assertEqual((self.keys(), self.shown("f")), (["f"], lock("GOVERNANCE", 2140)))
        tenant_command("debit", self.tenant, str(locked["spent"])).check_returncode()
        self.call("put_object_retention", "f", Retention={}, BypassGovernanceRetention=True)
        self.assertEqual((self.account()["balance"], self.account()["set_aside"]), (locked["set_aside"], 0))

    def test_concurrent_changes_undo_none_that_succeeded(self) -> None:
        def change(year: int) -> None:
            try:
                self.retain("f", "COMPLIANCE", date(year)) if year else self.hold("f", "ON")
            except ClientError as error:
                self.assertEqual(error.response["Error"]["Code"], "AccessDenied")

        self.put("f", Tagging="a=b")
        at_once(change, [2142, 0, 2141])
        self.assertEqual(self.shown("f"), {**lock("COMPLIANCE", 2142), "ObjectLockLegalHoldStatus": "ON"})
        self.assertEqual(self.call("get_object_tagging", "f")["TagSet"], [{"Key": "a", "Value": "b"}])

    def test_bad_input_changes_nothing(self) -> None:
        version, path = self.put("f")["VersionId"], f"/{self.bucket}/f"
        spent = self.account()["spent"]
        for bad in [lock("COMPLIANCE", 2001), lock("compliance", 2140), {"ObjectLockMode": "COMPLIANCE"}]:
            self.refused("InvalidArgument", self.put, "f", **bad)
        self.refused("InvalidArgument", self.put, "f", ObjectLockLegalHoldStatus="yes")
        self.refused("InvalidArgument", self.retain, "f", "COMPLIANCE", date(2001))
        self.refused("MalformedXML", self.retain, "f", "FOREVER", date(2140))
        self.refused("MalformedXML", self.hold, "f", "on")
        self.refused("NoSuchKey", self.hold, "g", "ON")
        self.refused("MalformedXML", self.set_default, Mode="COMPLIANCE", Days=1, Years=1)
        for period in [{"Days": 0}, {"Years": -1}, {"Years": 101}]:
            self.refused("InvalidRetentionPeriod", self.set_default, Mode="COMPLIANCE", **period)
        self.refused("MalformedXML", self.call, "put_object_lock_configuration", ObjectLockConfiguration={})
        self.refused(
            "InvalidBucketState", self.call, "put_bucket_versioning", VersioningConfiguration={"Status": "Suspended"}
        )
        self.assertEqual(self.ask("PUT", path, {"x-amz-object-lock-legal-hold": ""})[0], 400)
        self.assertEqual(self.ask("PUT", f"{path}?retention=")[0], 400)
        self.assertEqual((self.call("head_object", "f")["VersionId"], self.shown("f")), (version, {}))
        self.assertEqual(self.account()["spent"], spent)

    def test_a_bucket_takes_locks_only_once_they_are_turned_on(self) -> None:
        self.bucket = "plain"
        self.call("create_bucket")
        self.put("f")
        self.refused("InvalidRequest", self.put, "g", ObjectLockLegalHoldStatus="ON")
        self.refused("InvalidRequest", self.hold, "f", "ON")
        self.refused("ObjectLockConfigurationNotFoundError", self.call, "get_object_lock_configuration")
        self.refused("BucketAlreadyOwnedByYou", self.call, "create_bucket", ObjectLockEnabledForBucket=True)
        self.set_default(Mode="COMPLIANCE", Days=1)
        self.hold("f", "ON")
        self.assertEqual((self.keys(), self.shown("f")), (["f"], {"ObjectLockLegalHoldStatus": "ON"}))
