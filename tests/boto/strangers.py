"""What a request costs the gateway before its signature is checked. GATEWAY is the id of its process."""

import os
import re
from pathlib import Path

from lab import MIB, Lab, send, signed
from overreach import begin

PROCESS = Path("/proc", os.environ["GATEWAY"])


def processor_s() -> float:
    ticks = (PROCESS / "stat").read_text().rsplit(")")[1].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def peak_mb() -> int:
    return int(re.search(r"VmHWM:\s*(\d+)", (PROCESS / "status").read_text())[1]) // 1000


class Strangers(Lab):
    def assert_cheap(self, status: int, method: str, url: str, headers: dict[str, str] | None = None) -> None:
        before_s, before_mb = processor_s(), peak_mb()
        statuses = {send(method, url, headers)[0] for _ in range(10)}
        self.assertLess(peak_mb() - before_mb, 100)
        self.assertLess(processor_s() - before_s, 1.5)
        self.assertEqual(statuses, {status})

    def test_a_long_query(self) -> None:
        for padding, count, status in [("+&" * 16000, 1900, 400), ("+" * 45000 + "&", 1000, 400)]:
            names = "&".join(f"x-amz-meta-{number:x}" for number in range(count))
            self.assert_cheap(status, "GET", f"/any/thing?X-Amz-Signature=0&X-Amz-Expires=60&{padding}{names}")

    def test_a_header_that_is_signed_many_times(self) -> None:
        headers = signed("GET", "/any/thing") | {"a": "v" * 31000}
        headers["Authorization"] = headers["Authorization"].replace("SignedHeaders=", "SignedHeaders=" + "a;" * 15000)
        self.assert_cheap(400, "GET", "/any/thing", headers)
        url = self.s3.generate_presigned_url("get_object", {"Bucket": self.bucket, "Key": "f"})
        self.assert_cheap(400, "GET", url.replace("SignedHeaders=", "SignedHeaders=" + "a;" * 15000), {"a": "v" * 31000})

    def test_a_preflight_against_many_patterns(self) -> None:
        rule = {"AllowedOrigins": ["b"] * 3000 + ["*"], "AllowedMethods": ["GET"], "AllowedHeaders": ["b"] * 3000 + ["*"]}
        self.call("put_bucket_acl", ACL="public-read")
        self.call("put_bucket_cors", CORSConfiguration={"CORSRules": [rule]})
        for status, origin, asked in [(400, "a", "a," * 25000), (200, "a" * 30000, ("a" * 400 + ",") * 64)]:
            headers = {"Origin": origin, "Access-Control-Request-Method": "GET", "Access-Control-Request-Headers": asked}
            self.assert_cheap(status, "OPTIONS", f"/{self.bucket}/f", headers)

    def test_a_refused_upload_is_not_reset_while_it_is_being_sent(self) -> None:
        with begin("PUT", f"/{self.bucket}/f", [("Content-Length", str(8 * MIB))]) as connection:
            self.assertEqual(connection.recv(12), b"HTTP/1.1 403")
            connection.sendall(bytes(8 * MIB))
