"""Requests that overlap others. Pausing the processes in VERIFIERS halts the ledger."""

import contextlib
import http.client
import json
import select
import signal
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from urllib.parse import urlsplit

from lab import ENDPOINT, KEY, Lab, send, signed
from overreach import begin
from scopes import issue, tenant_command
from slow import signal_verifiers


def ask(method, path, headers=None):
    return send(method, path, signed(method, path, headers))


def held_open(method, path, size, key=KEY):
    """A request that has been let in, and whose body the gateway is waiting for."""
    headers = signed(method, path, {"Content-Length": str(size), "Expect": "100-continue"}, key=key)
    connection = begin(method, path, headers.items())
    assert connection.recv(100).startswith(b"HTTP/1.1 100"), path
    return connection


def finish(connection, body):
    with connection:
        connection.sendall(body)
        return int(connection.recv(100).split()[1])


class Overtaken(Lab):
    def another_bucket(self):
        name = uuid.uuid4().hex
        self.s3.create_bucket(Bucket=name)
        return f"/{name}"

    def after_abandoned(self, pairs):
        """Hangs up on the first request of each pair once it is in flight. Gives the second's status."""
        signal_verifiers(signal.SIGSTOP)
        try:
            older = [begin(*first[:2], signed(*first).items()) for first, _ in pairs]
            self.assertEqual(select.select(older, [], [], 3)[0], [])
            for connection in older:
                connection.close()
            pool = ThreadPoolExecutor(len(pairs))
            newer = [pool.submit(ask, *second) for _, second in pairs]
            wait(newer, timeout=2)
        finally:
            signal_verifiers(signal.SIGCONT)
        statuses = [answer.result()[0] for answer in newer]
        # A change of each bucket's tags waits for any write to that bucket's own entry.
        for first, _ in pairs:
            path = "/" + first[1].split("?")[0].split("/")[1] + "?tagging="
            send("PUT", path, signed("PUT", path), "<Tagging><TagSet><Tag><Key>a</Key><Value/></Tag></TagSet></Tagging>")
        return statuses

    def test_a_change_to_a_bucket_that_was_answered_holds(self):
        closed, renewed, made = [self.another_bucket() for _ in range(3)]
        opening = lambda bucket: ("PUT", f"{bucket}?acl=", {"x-amz-acl": "public-read"})
        self.put("f")
        *statuses, file_is_private = self.after_abandoned([
            (opening(closed), ("PUT", f"{closed}?acl=", {"x-amz-acl": "private"})),
            (("PUT", f"{renewed}?renewal=off"), ("PUT", f"{renewed}?renewal=on")),
            (("DELETE", made), ("PUT", made)),
            (opening(f"/{self.bucket}"), ("PUT", f"/{self.bucket}/f?acl=", {"x-amz-acl": "private"})),
        ])
        self.assertLessEqual(set(statuses), {200, 503})
        holds = [send("GET", closed)[0] == 403, json.loads(ask("GET", f"{renewed}?renewal=")[1])["is_on"], ask("HEAD", made)[0] == 200]
        self.assertEqual([status == 503 or it for status, it in zip(statuses, holds)], [True] * 3)
        self.assertFalse(file_is_private == 200 and send("GET", f"/{self.bucket}/f")[0] == 200)

    def test_a_bucket_s_deletion_and_a_put_do_not_both_succeed(self):
        filled, deleted, absent = [self.another_bucket() for _ in range(3)]
        put = lambda bucket: ("PUT", f"{bucket}/f", {"Content-Length": "0"})
        statuses = self.after_abandoned([
            (put(filled), ("DELETE", filled)),
            (("DELETE", deleted), put(deleted)),
            (put(absent), ("DELETE", f"{absent}/f", {"x-amz-if-match-size": "0"})),
        ])
        self.assertEqual([status >= 400 for status in statuses], [True] * 3, statuses)

        upload = held_open("PUT", f"/{self.bucket}/f", 4)
        self.call("delete_bucket")
        self.assertEqual((finish(upload, b"late"), ask("HEAD", f"/{self.bucket}")[0]), (404, 404))

    def test_deleting_tags_that_a_version_lacks_saves_nothing_while_its_key_is_written(self):
        versions = [self.put("f", body)["VersionId"] for body in [b"a", b"b"]]
        signal_verifiers(signal.SIGSTOP)
        try:
            path = f"/{self.bucket}/f"
            with begin("PUT", path, signed("PUT", path, {"Content-Length": "0"}).items()) as put:
                self.assertEqual(select.select([put], [], [], 3)[0], [])
                # Nothing can be saved now, so only a deletion that saves nothing is answered.
                paths = [f"{path}?tagging=&versionId={version}" for version in versions]
                for deletion in [begin("DELETE", it, signed("DELETE", it).items()) for it in paths]:
                    deletion.settimeout(60)
                    self.assertEqual(finish(deletion, b""), 204)
        finally:
            signal_verifiers(signal.SIGCONT)

    def test_a_request_that_outlasts_its_key_changes_nothing(self):
        self.put("f", b"true")
        upload, key, bucket = self.call("create_multipart_upload", "f")["UploadId"], issue(), f"/{self.bucket}"
        tag = self.call("upload_part", "f", UploadId=upload, PartNumber=1, Body=b"part")["ETag"]
        tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
        policy = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{self.bucket}/*"}
        calls = [
            ("PUT", f"{bucket}/f", "forged"),
            ("PUT", f"{bucket}/f?partNumber=2&uploadId={upload}", "forged"),
            ("POST", f"{bucket}/f?uploadId={upload}", f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part></CompleteMultipartUpload>"),
            ("PUT", f"{bucket}/f?tagging=", tags),
            ("PUT", f"{bucket}?tagging=", tags),
            ("PUT", f"{bucket}?policy=", json.dumps({"Statement": policy})),
            ("PUT", f"{bucket}-new", "<CreateBucketConfiguration/>"),
            ("POST", f"{bucket}?delete=", "<Delete><Object><Key>f</Key></Object></Delete>"),
            ("POST", "/?quote=", "[]"),
        ]
        connections = [held_open(method, path, len(body), key) for method, path, body in calls]
        self.assertEqual(tenant_command("revoke-key", key[0]).returncode, 0)
        self.assertEqual([finish(it, call[2].encode()) for it, call in zip(connections, calls)], [403] * len(calls))
        self.assertEqual(self.get("f"), b"true")

    @contextlib.contextmanager
    def held_upload(self):
        """Gives the path and the body that complete an upload whose part is waiting for the ledger."""
        upload = self.call("create_multipart_upload", "f")["UploadId"]
        signal_verifiers(signal.SIGSTOP)
        try:
            # A part with so high a number goes to the nodes at once.
            tag = self.call("upload_part", "f", UploadId=upload, PartNumber=10_000, Body=bytes(2000))["ETag"]
            parts = f"<CompleteMultipartUpload><Part><PartNumber>10000</PartNumber><ETag>{tag}</ETag></Part></CompleteMultipartUpload>"
            yield f"/{self.bucket}/f?uploadId={upload}", parts
        finally:
            signal_verifiers(signal.SIGCONT)

    def held_completion(self, meanwhile, key=KEY):
        """Gives the response, whose status was early."""
        with self.held_upload() as (path, parts):
            connection = http.client.HTTPConnection(urlsplit(ENDPOINT).netloc, timeout=240)
            connection.request("POST", path, parts, signed("POST", path, key=key))
            response = connection.getresponse()
            self.assertEqual(response.status, 200)
            meanwhile()
        return response

    def test_a_completion_over_http_1_0_waits_for_its_true_status(self):
        key, gateway = issue(), urlsplit(ENDPOINT)
        with self.held_upload() as (path, parts):
            headers = {"Host": gateway.netloc, **signed("POST", path, key=key), "Content-Length": len(parts)}
            lines = [f"POST {path} HTTP/1.0", *(f"{name}: {value}" for name, value in headers.items()), "", parts]
            connection = socket.create_connection((gateway.hostname, gateway.port))
            connection.sendall("\r\n".join(lines).encode())
            self.assertEqual(select.select([connection], [], [], 12)[0], [])
            tenant_command("revoke-key", key[0]).check_returncode()
        self.assertEqual(finish(connection, b""), 403)

    def test_a_completion_that_is_refused_after_its_status_does_not_end_like_a_success(self):
        key = issue()
        response = self.held_completion(lambda: tenant_command("revoke-key", key[0]).check_returncode(), key)
        with self.assertRaises(http.client.IncompleteRead):
            response.read()
        self.assertEqual(self.keys(), [])

    def test_a_file_s_time_is_not_later_than_an_edit_that_was_made_while_it_was_saved(self):
        edits = []
        self.assertIn(b"<ETag>", self.held_completion(lambda: edits.append(time.time() - 1)).read())
        self.assertLess(self.call("head_object", "f")["LastModified"].timestamp(), edits[0])
