"""Requests as pyarrow makes them, which must not wait in silence. The gateway's queue holds one part."""

import signal
import time
from xml.etree import ElementTree

from lab import MIB, Lab, md5
from slow import begin, signal_verifiers

AGENT = {"User-Agent": "aws-sdk-cpp/1.11.594 ua/2.1"}


class Impatient(Lab):
    def halt(self) -> None:
        signal_verifiers(signal.SIGSTOP)
        self.addCleanup(signal_verifiers, signal.SIGCONT)

    def test_a_copy_sends_its_status_sooner_than_to_other_clients(self) -> None:
        self.put("source", b"data")
        self.halt()
        began = time.monotonic()
        answer = begin("PUT", f"/{self.bucket}/copy", {"x-amz-copy-source": f"{self.bucket}/source", **AGENT}, "")
        self.assertLess(time.monotonic() - began, 10)
        signal_verifiers(signal.SIGCONT)
        self.assertIn(b"</CopyObjectResult>", answer.read())

    def test_a_part_that_is_held_back_gets_its_headers_and_then_spaces(self) -> None:
        upload, body = self.call("create_multipart_upload", "f")["UploadId"], bytes(3 * MIB)
        self.halt()
        self.call("upload_part", "f", UploadId=upload, PartNumber=100, Body=body)
        answer = begin("PUT", f"/{self.bucket}/f?partNumber=101&uploadId={upload}", AGENT, body)
        self.assertEqual((answer.status, answer.getheader("ETag")), (200, f'"{md5(body)}"'))
        self.assertEqual(ElementTree.fromstring(answer.read()).tag, "UploadPartResult")
