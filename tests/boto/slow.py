"""Calls that outlast a client's patience. Pausing the processes in VERIFIERS halts the ledger."""

import http.client
import os
import signal
from urllib.parse import urlsplit
from xml.etree import ElementTree

from lab import ENDPOINT, Lab, at_once, signed


def signal_verifiers(number):
    for pid in os.environ["VERIFIERS"].split():
        os.kill(int(pid), number)


def begin(method, path, headers, body):
    """Waits only for the status."""
    connection = http.client.HTTPConnection(urlsplit(ENDPOINT).netloc, timeout=240)
    connection.request(method, path, body, signed(method, path, headers))
    return connection.getresponse()


class Slow(Lab):
    def test_copies_completions_and_batch_deletes_answer_early_and_end_with_the_outcome(self):
        at_once(lambda key: self.put(key, b"data"), ["source", "doomed"])
        upload = self.call("create_multipart_upload", "whole")["UploadId"]
        tag = self.call("upload_part", "whole", UploadId=upload, PartNumber=1, Body=b"data")["ETag"]
        part = f"<Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part>"
        parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
        calls = [
            ("PUT", f"/{self.bucket}/copy", {"x-amz-copy-source": f"{self.bucket}/source"}, ""),
            ("POST", f"/{self.bucket}/whole?uploadId={upload}", {}, parts),
            ("POST", f"/{self.bucket}?delete", {}, "<Delete><Object><Key>doomed</Key></Object></Delete>"),
        ]

        signal_verifiers(signal.SIGSTOP)
        responses = at_once(lambda call: begin(*call), calls)
        starts = [response.read(39) for response in responses]
        self.assertEqual({(r.status, start[-3:]) for r, start in zip(responses, starts)}, {(200, b"?> ")})
        self.assertEqual(self.keys(), ["doomed", "source"])
        signal_verifiers(signal.SIGCONT)

        roots = [ElementTree.fromstring(start + r.read()) for r, start in zip(responses, starts)]
        names = [root.tag.split("}")[-1] for root in roots]
        self.assertEqual(names, ["CopyObjectResult", "CompleteMultipartUploadResult", "DeleteResult"])
        self.assertEqual(self.keys(), ["copy", "source", "whole"])
        for response, key in zip(responses, ["copy", "whole"]):
            self.assertEqual(self.get(key, VersionId=response.getheader("x-amz-version-id")), b"data")
