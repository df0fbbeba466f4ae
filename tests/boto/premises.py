"""Writes that overlap a change to what they read. Pausing the processes in VERIFIERS keeps a write in flight."""

import select
import signal
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait

from lab import Lab, signed
from overreach import begin
from overtaken import finish, held_open
from slow import signal_verifiers

RULE = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}


class Premises(Lab):
    def set_locks(self, **more: dict) -> None:
        self.call("put_object_lock_configuration", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", **more})

    def in_flight(self, method: str, path: str, headers: dict[str, str]) -> socket.socket:
        path = f"/{self.bucket}{path}"
        connection = begin(method, path, signed(method, path, headers).items())
        self.assertEqual(select.select([connection], [], [], 3)[0], [])
        return connection

    def overlap(self, method: str, path: str, headers: dict[str, str], second: Callable[[], object]) -> Future:
        """Hangs up on the first request while it is in flight, and begins the second before that is saved."""
        with ThreadPoolExecutor(1) as pool:
            signal_verifiers(signal.SIGSTOP)
            try:
                self.in_flight(method, path, headers).close()
                wait([outcome := pool.submit(second)], timeout=2)
            finally:
                signal_verifiers(signal.SIGCONT)
        return outcome

    def put_unheard(self, headers: dict[str, str]) -> None:
        waiter, often = self.s3.get_waiter("object_exists"), {"Delay": 0.2, "MaxAttempts": 1000}

        def until_saved() -> None:
            waiter.wait(Bucket=self.bucket, Key="f", WaiterConfig=often)

        self.overlap("PUT", "/f", {"Content-Length": "0", **headers}, until_saved).result()

    def test_a_copy_of_a_named_version_undoes_no_change_of_its_tags(self) -> None:
        source = f"{self.bucket}/f?versionId={self.put('f', Tagging='state=published')['VersionId']}"
        self.overlap("DELETE", "/f?tagging=", {}, lambda: self.call("copy_object", "f", CopySource=source)).result()
        self.assertEqual(self.call("get_object_tagging", "f")["TagSet"], [])

    def test_a_version_is_not_locked_in_a_bucket_that_is_being_deleted(self) -> None:
        self.set_locks()
        hold = {"VersionId": self.put("f")["VersionId"], "LegalHold": {"Status": "ON"}}
        self.call("delete_object", "f")
        locking = self.overlap("DELETE", "", {}, lambda: self.call("put_object_legal_hold", "f", **hold))
        self.refused("NoSuchBucket", locking.result)

    def test_a_put_has_its_hold_although_an_earlier_one_has_lost_it(self) -> None:
        self.set_locks()
        self.put_unheard(headers := {"x-amz-object-lock-legal-hold": "ON"})
        self.call("put_object_legal_hold", "f", LegalHold={"Status": "OFF"})
        self.assertEqual(self.put_again(headers).get("ObjectLockLegalHoldStatus"), "ON")

    def test_a_put_has_the_default_although_an_earlier_one_came_before_that(self) -> None:
        self.put_unheard({})
        self.set_locks(Rule=RULE)
        self.assertEqual(self.put_again({}).get("ObjectLockMode"), "GOVERNANCE")

    def put_again(self, headers: dict[str, str]) -> dict:
        path = f"/{self.bucket}/f"
        put = begin("PUT", path, signed("PUT", path, {"Content-Length": "0", **headers}).items())
        self.assertEqual(finish(put, b""), 200)
        return self.call("head_object", "f")

    def test_a_file_gets_the_default_that_was_set_while_its_body_arrived(self) -> None:
        upload = held_open("PUT", f"/{self.bucket}/f", 4)
        self.set_locks(Rule=RULE)
        self.assertEqual(finish(upload, b"late"), 200)
        self.assertEqual(self.call("head_object", "f").get("ObjectLockMode"), "GOVERNANCE")

    def test_a_file_is_dated_by_the_start_of_its_upload_but_after_what_it_replaces(self) -> None:
        uploads = {key: self.call("create_multipart_upload", key)["UploadId"] for key in ["parts", "overtaken"]}
        edited = time.time()
        time.sleep(1.1)
        self.put("overtaken")
        for key, upload in uploads.items():
            part = {"PartNumber": 1, "ETag": self.call("upload_part", key, UploadId=upload, PartNumber=1)["ETag"]}
            self.call("complete_multipart_upload", key, UploadId=upload, MultipartUpload={"Parts": [part]})
        versions = self.call("list_object_versions")["Versions"]
        newer, older, parts = [it["LastModified"].timestamp() for it in versions]
        self.assertLessEqual(parts, edited)
        self.assertGreater(newer, older)

    def test_a_put_is_dated_by_its_start_unless_its_key_is_read_meanwhile(self) -> None:
        keys = ["copied", "fetched", "new", "replaced"]
        for key in {*keys} - {"new"}:
            self.put(key)
        puts = [held_open("PUT", f"/{self.bucket}/{key}", 4) for key in keys]
        edited = time.time()
        time.sleep(1.1)
        self.get("fetched")
        self.call("copy_object", "mirror", CopySource=f"{self.bucket}/copied")
        self.assertEqual({finish(put, b"late") for put in puts}, {200})
        is_early = [self.call("head_object", key)["LastModified"].timestamp() <= edited for key in keys]
        self.assertEqual(is_early, [False, False, True, True])

    def test_nor_is_it_dated_before_the_end_of_a_download_that_began_earlier(self) -> None:
        self.put("f", bytes(70_000))
        download = self.call("get_object", "f")["Body"]
        put = held_open("PUT", f"/{self.bucket}/f", 4)
        began = time.time()
        time.sleep(1.1)
        download.read()
        self.assertEqual(finish(put, b"late"), 200)
        self.assertGreater(self.call("head_object", "f")["LastModified"].timestamp(), began)
