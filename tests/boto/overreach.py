"""Stretching someone else's signature, and taking a gateway's memory."""

import select
import socket
from urllib.parse import urlsplit

from lab import ENDPOINT, MIB, Lab, client, send, signed


def begin(method, path, headers):
    """Sends these headers, repeats and all, and no body."""
    address = urlsplit(ENDPOINT)
    connection = socket.create_connection((address.hostname, address.port), timeout=240)
    lines = [f"{method} {path} HTTP/1.1", f"Host: {address.netloc}", *map(": ".join, headers), "", ""]
    connection.sendall("\r\n".join(lines).encode("latin-1"))
    return connection


class Overreach(Lab):
    def old_url(self, operation, **more):
        return client(signature="s3").generate_presigned_url(operation, {"Bucket": self.bucket, "Key": "f", **more})

    def test_a_url_for_one_version_reads_no_other(self):
        shared, _ = [self.put("f", body)["VersionId"] for body in [b"shared", b"secret"]]
        url = self.old_url("get_object", VersionId=shared, ResponseContentType="R&D")
        self.assertEqual(send("GET", url), (200, b"shared"))
        folded = url.replace(f"versionId={shared}&", "").replace("R%26D", f"R%26D%26versionId%3D{shared}")
        self.assertEqual(send("GET", folded), (403, "AccessDenied"))
        self.assertEqual(send("GET", url + "&acl&acl"), (403, "AccessDenied"))

    def test_a_url_for_one_part_overwrites_no_file(self):
        upload = self.call("create_multipart_upload", "f")["UploadId"]
        url = self.old_url("upload_part", UploadId=upload, PartNumber=1)
        self.assertEqual(send("PUT", url, body=b"part")[0], 200)
        folded = url.replace(f"uploadId={upload}&", "").replace("partNumber=1", f"partNumber=1%26uploadId%3D{upload}")
        self.assertEqual(send("PUT", folded, body=b"planted"), (403, "AccessDenied"))

    def test_an_overheard_upload_cannot_be_made_a_copy(self):
        self.put("secret", b"secret")
        path = f"/{self.bucket}/public"
        headers = signed("PUT", path) | {"x-amz-copy-source": f"{self.bucket}/secret"}
        decoy = "SignedHeaders=x-amz-date;x-amz-copy-source,"
        headers["Authorization"] = headers["Authorization"].replace("AWS4-HMAC-SHA256", decoy)
        self.assertEqual(send("PUT", path, headers), (400, "InvalidRequest"))

    def test_a_stranger_s_form_is_never_read(self):
        types = [("Content-Type", "\xff"), ("Content-Type", "multipart/form-data; boundary=x")]
        waiting = [("Content-Length", str(16 * MIB)), ("Expect", "100-continue")]
        with begin("POST", f"/{self.bucket}", types + waiting) as connection:
            self.assertEqual(connection.recv(12), b"HTTP/1.1 400")

    def test_a_tenant_has_only_so_many_documents_read_at_once(self):
        path = f"/{self.bucket}?delete"
        headers = signed("POST", path, {"Content-Length": str(16 * MIB), "Expect": "100-continue"})
        connections = [begin("POST", path, headers.items()) for _ in range(80)]
        invited = lambda: select.select(connections, [], [], 0)[0]
        while len(invited()) < 64:
            select.select([], [], [], 0.1)
        select.select([], [], [], 1)
        self.assertEqual(len(invited()), 64)
        for connection in connections:
            connection.close()
        self.assertEqual(self.keys(), [])
