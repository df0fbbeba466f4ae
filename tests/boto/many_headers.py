"""The bounds on a request leave room for all that a file can keep."""

import http.client
import os
import subprocess
import tempfile
from pathlib import Path

from lab import Lab, send

# Python's own bound on an answer, which S3's users meet too.
http.client._MAXHEADERS = 1000


class ManyHeaders(Lab):
    def test_as_many_keys_of_metadata_as_fit(self) -> None:
        metadata = {f"{number:x}": "v" for number in range(550)}
        self.put("f", b"x", Metadata=metadata)
        self.assertEqual(self.call("head_object", "f")["Metadata"], metadata)
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run([os.environ["LANTERNVAULT"], "get", f"s3://{self.bucket}/f", "f"], cwd=folder, check=True)
            self.assertEqual(Path(folder, "f").read_bytes(), b"x")

    def test_a_download_s_name_can_have_accents(self) -> None:
        self.put("f", b"x")
        wanted = {"ResponseContentDisposition": 'attachment; filename="données.csv"'}
        sent = self.call("get_object", "f", **wanted)["ContentDisposition"].encode("latin-1").decode()
        self.assertEqual(sent, wanted["ResponseContentDisposition"])
        url = self.s3.generate_presigned_url("get_object", {"Bucket": self.bucket, "Key": "f", **wanted})
        self.assertEqual(send("GET", url), (200, b"x"))
