"""A lab's own key (SSE-C), and the gateway's (SSE-S3)."""

import hashlib
import io
import os
from itertools import pairwise
from pathlib import Path
from typing import Any

from boto3.s3.transfer import TransferConfig
from lab import MIB, Lab, b64, client, crc32, md5, send, signed
from scopes import issue


def new_key() -> dict[str, Any]:
    key = os.urandom(32)
    return {
        "SSECustomerAlgorithm": "AES256",
        "SSECustomerKey": b64(key),
        "SSECustomerKeyMD5": b64(hashlib.md5(key).digest()),
    }


OURS, OTHER = new_key(), new_key()
DATA = os.urandom(100_000)
HEADER = "x-amz-server-side-encryption"


def for_source(key: dict[str, Any]) -> dict[str, Any]:
    return {f"CopySource{name}": value for name, value in key.items()}


class Encryption(Lab):
    def test_only_the_key_shows_a_checksum_in_the_metadata(self) -> None:
        metadata = {"md5chksum": b64(os.urandom(16)), "colour": b64(os.urandom(16))}
        self.put("f", DATA, Metadata=metadata, **OURS)
        self.call("copy_object", "copy", CopySource=f"{self.bucket}/f", **for_source(OURS), **OTHER)
        upload = {"UploadId": self.call("create_multipart_upload", "parts", Metadata=metadata, **OURS)["UploadId"]}
        part = {"PartNumber": 1, "ETag": self.call("upload_part", "parts", PartNumber=1, **upload, **OURS)["ETag"]}
        self.call("complete_multipart_upload", "parts", MultipartUpload={"Parts": [part]}, **upload)
        for name, key in [("f", OURS), ("copy", OTHER), ("parts", OURS)]:
            self.assertEqual(self.call("head_object", name, **key)["Metadata"], metadata)
        # PostgreSQL's files are out of reach here.
        if stored := b"".join(it.read_bytes() for it in Path(os.environ["SPOOL"]).parent.glob("catalogue.sqlite*")):
            self.assertEqual([value.encode() in stored for value in metadata.values()], [False, True])

    def test_only_the_key_opens_a_file_or_shows_its_checksum(self) -> None:
        saved = self.put("f", DATA, **OURS)
        self.assertEqual(saved["SSECustomerKeyMD5"], OURS["SSECustomerKeyMD5"])
        self.assertNotIn(md5(DATA), saved["ETag"])
        got = self.call("get_object", "f", ChecksumMode="ENABLED", **OURS)
        self.assertEqual((got["Body"].read(), got["ChecksumCRC32"], got["ETag"]), (DATA, crc32(DATA), saved["ETag"]))
        self.assertEqual(self.get("f", Range="bytes=65531-70000", **OURS), DATA[65531:70001])
        for key in [{}, OTHER]:
            self.refused("InvalidRequest", self.get, "f", **key)
            self.refused("400", self.call, "head_object", "f", **key)
            self.refused(
                "InvalidRequest", self.call, "get_object_attributes", "f", ObjectAttributes=["Checksum"], **key
            )
            self.refused(
                "InvalidRequest", self.call, "copy_object", "g", CopySource=f"{self.bucket}/f", **for_source(key)
            )
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(send("GET", f"/{self.bucket}/f"), (400, "InvalidRequest"))
        self.put("empty", **OURS)
        self.assertEqual(self.get("empty", **OURS), b"")
        self.refused("InvalidRequest", self.get, "empty")

    def test_a_copy_can_keep_change_add_or_drop_the_key(self) -> None:
        self.put("f", DATA)
        steps: list[dict[str, Any]] = [{}, OURS, OURS, OTHER, {}]
        for old, new in pairwise(steps):
            self.call("copy_object", "f", CopySource=f"{self.bucket}/f", **for_source(old), **new)
            got = self.call("get_object", "f", ChecksumMode="ENABLED", **new)
            self.assertEqual((got["Body"].read(), got["ChecksumCRC32"]), (DATA, crc32(DATA)))
            self.assertEqual(md5(DATA) in got["ETag"], not new)
            self.refused("InvalidRequest", self.get, "f", **(OTHER if new == OURS else OURS))

    def test_a_copy_with_a_new_checksum_gives_away_no_md5(self) -> None:
        self.put("f", DATA, **OURS)
        self.call(
            "copy_object", "g", CopySource=f"{self.bucket}/f", ChecksumAlgorithm="SHA256", **for_source(OURS), **OURS
        )
        got = self.call("get_object", "g", ChecksumMode="ENABLED", **OURS)
        self.assertEqual((got["Body"].read(), got["ChecksumSHA256"]), (DATA, b64(hashlib.sha256(DATA).digest())))
        self.assertNotIn(md5(DATA), got["ETag"])

    def test_parts_need_the_upload_s_key_and_are_encrypted_in_the_spool(self) -> None:
        self.put("source", DATA, **OTHER)
        upload = {"UploadId": self.call("create_multipart_upload", "f", **OURS)["UploadId"]}
        first = b"secret" * (MIB - 1)
        for key in [{}, OTHER]:
            self.refused("InvalidRequest", self.call, "upload_part", "f", PartNumber=1, Body=b"x", **upload, **key)
        sent, resent = (self.call("upload_part", "f", PartNumber=1, Body=first, **upload, **OURS) for _ in range(2))
        self.assertEqual(sent["ETag"], resent["ETag"])
        (spooled,) = (path.read_bytes() for path in Path(os.environ["SPOOL"], upload["UploadId"]).iterdir())
        self.assertTrue(len(spooled) == len(first) and b"secretsecret" not in spooled)
        source = {"CopySource": f"{self.bucket}/source", "CopySourceRange": "bytes=3-999", **for_source(OTHER)}
        copied = self.call("upload_part_copy", "f", PartNumber=7, **source, **upload, **OURS)["CopyPartResult"]
        listed = [self.call("list_parts", "f", **upload, **key)["Parts"][0] for key in [{}, OURS]]
        self.assertEqual([it.get("ChecksumCRC32") for it in listed], [None, crc32(first)])

        parts = {"Parts": [{"PartNumber": 1, "ETag": sent["ETag"]}, {"PartNumber": 7, "ETag": copied["ETag"]}]}
        self.refused(
            "InvalidRequest", self.call, "complete_multipart_upload", "f", MultipartUpload=parts, **upload, **OTHER
        )
        self.call("complete_multipart_upload", "f", MultipartUpload=parts, **upload)
        self.assertEqual(self.get("f", Range=f"bytes={len(first) - 6}-", **OURS), b"secret" + DATA[3:1000])

    def test_an_upload_with_checksums_is_completed_only_with_its_key(self) -> None:
        upload = {"UploadId": self.call("create_multipart_upload", "f", ChecksumAlgorithm="CRC32", **OURS)["UploadId"]}
        etag = self.call("upload_part", "f", PartNumber=1, Body=DATA, **upload, **OURS)["ETag"]
        upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag, "ChecksumCRC32": crc32(DATA)}]}
        answers = []
        for _ in range(2):
            self.refused("InvalidRequest", self.call, "complete_multipart_upload", "f", **upload)
            answers.append(self.call("complete_multipart_upload", "f", **upload, **OURS))
        answers.append(self.call("head_object", "f", ChecksumMode="ENABLED", **OURS))
        self.assertEqual(len({(it["VersionId"], it["ChecksumCRC32"]) for it in answers}), 1)
        part = self.call("head_object", "f", PartNumber=1, ChecksumMode="ENABLED", **OURS)
        self.assertEqual(part["ChecksumCRC32"], crc32(DATA))

    def test_boto3_s_own_transfers_work_in_parts(self) -> None:
        config, fetched = TransferConfig(multipart_threshold=1, multipart_chunksize=30_000), io.BytesIO()
        self.s3.upload_fileobj(io.BytesIO(DATA), self.bucket, "f", dict(OURS), Config=config)
        self.s3.download_fileobj(self.bucket, "f", fetched, dict(OURS), Config=config)
        self.assertEqual(fetched.getvalue(), DATA)

    def test_a_write_only_key_s_retry_is_recognized(self) -> None:
        self.s3 = client(issue("--write-only"))
        self.assertEqual(self.put("f", b"x", **OURS)["VersionId"], self.put("f", b"x", **OURS)["VersionId"])
        self.refused("AccessDenied", self.put, "f", b"y", **OURS)
        self.refused("AccessDenied", self.put, "f", b"x", **OTHER)

    def test_a_bad_key_changes_nothing(self) -> None:
        path, key = f"/{self.bucket}/f", bytes(32)
        good = {"algorithm": "AES256", "key": b64(key), "key-md5": b64(hashlib.md5(key).digest())}
        short = {"key": b64(key[1:]), "key-md5": b64(hashlib.md5(key[1:]).digest())}
        changed = [
            {**good, **it}
            for it in [{"algorithm": "DES"}, {"key": "?"}, {"key": ""}, {"key-md5": b64(bytes(16))}, short]
        ]
        for bad in changed + [{name: value for name, value in good.items() if name != absent} for absent in good]:
            headers = {f"{HEADER}-customer-{name}": value for name, value in bad.items()}
            self.assertEqual(send("PUT", path, signed("PUT", path, headers), b"x")[0], 400, bad)
        self.refused("InvalidArgument", self.put, "f", ServerSideEncryption="AES256", **OURS)
        self.refused("NotImplemented", self.put, "f", ServerSideEncryption="aws:kms")
        self.assertEqual(self.keys(), [])

    def test_the_gateway_s_own_encryption_can_be_asked_for_and_not_turned_off(self) -> None:
        def configure(algorithm: str) -> None:
            rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": algorithm}}]}
            self.call("put_bucket_encryption", ServerSideEncryptionConfiguration=rules)

        self.assertEqual(self.put("f", DATA, ServerSideEncryption="AES256")["ServerSideEncryption"], "AES256")
        self.assertEqual((self.get("f"), self.call("head_object", "f")["ServerSideEncryption"]), (DATA, "AES256"))
        configure("AES256")
        self.refused("NotImplemented", configure, "aws:kms")
        self.call("delete_bucket_encryption")
        (rule,) = self.call("get_bucket_encryption")["ServerSideEncryptionConfiguration"]["Rules"]
        self.assertEqual(rule["ApplyServerSideEncryptionByDefault"], {"SSEAlgorithm": "AES256"})
