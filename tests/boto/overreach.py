"""Stretching someone else's signature, and taking a gateway's memory."""

import re
import select
import socket
import time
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

    def test_an_older_url_lasts_no_longer_than_a_week(self):
        self.put("f", b"shared")
        url = lambda days: client(signature="s3").generate_presigned_url("get_object", {"Bucket": self.bucket, "Key": "f"}, days * 86400)
        self.assertEqual([send("GET", url(days))[0] for days in [7, 8, 36500]], [200, 403, 403])
        forged = re.sub("Signature=[^&]*", "Signature=" + "A" * 27 + "%3D", url(1))
        self.assertEqual(send("GET", forged)[0], 403)

    def test_a_chunk_that_is_longer_than_its_body_is_not_waited_for(self):
        path = f"/{self.bucket}/f"
        headers = {"Content-Length": str(17 * MIB), "X-Amz-Decoded-Content-Length": "1", "X-Amz-Trailer": "x-amz-checksum-crc32"}
        headers = signed("PUT", path, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        self.assertEqual(send("PUT", path, headers, b"1000000\r\n" + bytes(256 << 10)), (400, "IncompleteBody"))

    def test_a_document_with_too_many_elements_is_not_parsed(self):
        path = f"/{self.bucket}/f?uploadId=1"
        complete = lambda part, count: send("POST", path, signed("POST", path), f"<CompleteMultipartUpload>{part * count}</CompleteMultipartUpload>")
        self.assertEqual(complete("<Part/>", 81_000), (400, "MalformedXML"))
        part = f"<Part><PartNumber>1</PartNumber><ETag>{'0' * 32}</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part>"
        self.assertEqual(complete(part, 10_000), (404, "NoSuchUpload"))

    def test_a_short_document_takes_room_for_what_it_can_become(self):
        path = f"/{self.bucket}/f?uploadId=1"
        self.only_64_are_read("POST", path, signed("POST", path, {"Content-Length": str(256 << 10), "Expect": "100-continue"}))

    def test_batch_deletes_hold_up_no_read(self):
        self.put("f", b"x")
        body = b"<Delete><Quiet>true</Quiet>%s</Delete>" % b"".join(b"<Object><Key>%d</Key><Size>1</Size></Object>" % n for n in range(1000))
        path = f"/{self.bucket}?delete="
        headers = signed("POST", path, {"Content-Length": str(len(body))})
        connections = [begin("POST", path, headers.items()) for _ in range(100)]
        for part in [body[:-1], body[-1:]]:
            for connection in connections:
                connection.sendall(part)
        # A read that queued behind all their keys would take a good part of the time that they do.
        times = []
        while connections:
            began = time.monotonic()
            self.call("head_object", "f")
            times.append(time.monotonic() - began)
            for connection in select.select(connections, [], [], 0)[0]:
                if connection.recv(1000).endswith((b"DeleteResult>", b"0\r\n\r\n")):
                    connections.remove(connection)
                    connection.close()
        self.assertLess(max(times), sum(times) / 3)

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
        self.only_64_are_read("POST", path, headers)

    def only_64_are_read(self, method, path, headers):
        connections = [begin(method, path, headers.items()) for _ in range(80)]
        invited = lambda: select.select(connections, [], [], 0)[0]
        while len(invited()) < 64:
            select.select([], [], [], 0.1)
        select.select([], [], [], 1)
        self.assertEqual(len(invited()), 64)
        for connection in connections:
            connection.close()
        self.assertEqual(self.keys(), [])
