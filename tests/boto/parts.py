"""The parts of uploads: what the spool holds of them, and what they cost."""

import json
import os
import time

from lab import KEY, MIB, Lab, at_once, client, send, signed, spooled
from overreach import begin
from scopes import issue, tenant_command


def quote(sizes, key=KEY):
    return json.loads(send("POST", "/?quote=", signed("POST", "/?quote=", key=key), json.dumps(sizes))[1])


class Parts(Lab):
    def begin_upload(self, s3=None):
        named = {"Bucket": self.bucket, "Key": "f"}
        return {**named, "UploadId": (s3 or self.s3).create_multipart_upload(**named)["UploadId"]}

    def complete(self, upload, s3=None):
        s3 = s3 or self.s3
        parts = [{name: it[name] for name in ["PartNumber", "ETag"]} for it in s3.list_parts(**upload)["Parts"]]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    def until(self, condition):
        deadline = time.monotonic() + 120
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)

    def test_the_part_that_is_listed_is_there_however_its_sendings_raced(self):
        uploads = [self.begin_upload() for _ in range(100)]
        for upload in uploads:
            one, other = os.urandom(1000), os.urandom(1000)
            at_once(lambda body: self.s3.upload_part(**upload, PartNumber=1, Body=body), [one, other, one])
        at_once(self.complete, uploads)

    def test_hanging_up_leaves_no_more_in_the_spool_than_is_listed(self):
        upload = self.begin_upload()
        path = f"/{self.bucket}/f?partNumber=1&uploadId={upload['UploadId']}"
        headers, took = signed("PUT", path, {"Content-Length": "1000"}), []
        for turn in range(510):
            with begin("PUT", path, headers.items()) as connection:
                connection.sendall(os.urandom(1000))
                began = time.monotonic()
                if turn < 10:
                    connection.recv(100)
                    took.append(time.monotonic() - began)
                else:
                    time.sleep(sorted(took)[5] * (turn % 10 + 1) / 10)
        self.until(lambda: len(spooled(upload["UploadId"])) == 1)

    def test_an_upload_that_is_refused_or_aborted_costs_nothing(self):
        price = quote([MIB])["price"]
        added = json.loads(tenant_command("add", "poor", "--credits", str(price)).stdout)
        key = added["access_key_id"], added["secret_access_key"]
        s3 = client(key)
        s3.create_bucket(Bucket=self.bucket)
        first = self.begin_upload(s3)
        # A part with a high number is saved at once, however small.
        s3.upload_part(**first, PartNumber=100, Body=os.urandom(MIB // 4 * 3))
        self.until(lambda: not spooled(first["UploadId"]))
        self.refused("AccountProblem", s3.upload_part, **first, PartNumber=101, Body=bytes(MIB // 2))
        s3.abort_multipart_upload(**first)
        self.assertEqual(quote([], key)["spent"], 0)

        # The gateway has lost most of what it will on this tenant, so this part waits on its disk.
        second, body = self.begin_upload(s3), os.urandom(MIB)
        s3.upload_part(**second, PartNumber=100, Body=body)
        self.complete(second, s3)
        self.assertEqual(quote([], key)["spent"], price)
        self.assertTrue(s3.get_object(Bucket=self.bucket, Key="f")["Body"].read() == body)

    def test_an_upload_with_gaps_in_its_numbers_is_sent_again_for_the_price_of_a_copy(self):
        body, prices = os.urandom(MIB), []
        for is_resent in [False, True]:
            before, upload = quote([])["spent"], self.begin_upload()
            self.s3.upload_part(**upload, PartNumber=100, Body=body)
            self.put("a save that takes as long as a part's", os.urandom(MIB))
            if is_resent:
                self.assertEqual(len(spooled(upload["UploadId"])), 1)
            self.complete(upload)
            prices.append(quote([])["spent"] - before - quote([MIB])["price"])
        self.assertLess(prices[1], prices[0] / 100)

    def test_a_key_with_limits_cannot_begin_all_of_its_owner_s_uploads(self):
        key, path = issue("--write-only"), f"/{self.bucket}/f?uploads="
        headers = signed("POST", path, key=key)
        self.assertIn(503, at_once(lambda _: send("POST", path, headers)[0], range(7600)))
        self.begin_upload()

    def test_a_key_with_limits_cannot_take_its_owner_s_room_in_the_spool(self):
        key, held = issue("--write-only"), []
        self.addCleanup(lambda: [connection.close() for connection in held])
        # Other programs fill and free the disk, so the key takes what it can before each upload.
        for turn in range(3):
            size = 5 << 30
            while size > 64 << 10 and len(held) < 900:
                path = f"/{self.bucket}/{len(held)}"
                headers = signed("PUT", path, {"Content-Length": str(size), "Expect": "100-continue"}, key=key)
                held.append(begin("PUT", path, headers.items()))
                if not held[-1].recv(100).startswith(b"HTTP/1.1 100"):
                    held.pop().close()
                    size //= 2
            self.put(f"own {turn}", os.urandom(MIB))
