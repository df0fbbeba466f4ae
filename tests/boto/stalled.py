"""Many tenants that hold what all share, and send just enough not to time out."""

import os
import select
import threading
import time

from botocore.exceptions import ClientError
from lab import MIB, Lab, client, signed
from overreach import begin
from scopes import issue

KEYS = [tuple(key.split(":")) for key in os.environ["OTHER_KEYS"].split()]
SLOW_AFTER_S = 12


def despite_slow_down(write, *args, **more):
    deadline = time.monotonic() + 120
    while True:
        try:
            return write(*args, **more)
        except ClientError as error:
            if error.response["Error"]["Code"] != "SlowDown" or time.monotonic() > deadline:
                raise
            time.sleep(1)


class Stalled(Lab):
    def setUp(self):
        despite_slow_down(super().setUp)
        self.held, done = [], threading.Event()

        def dribble():
            while not done.wait(2):
                for connection in list(self.held):
                    try:
                        connection.send(b" ")
                    except OSError:
                        pass

        dribbler = threading.Thread(target=dribble)
        dribbler.start()
        self.addCleanup(lambda: [done.set(), dribbler.join(), [it.close() for it in self.held]])

    def hold(self, key, method, path, size):
        """Begins a request, and says whether the gateway has made room for its body."""
        headers = signed(method, path, {"Content-Length": str(size), "Expect": "100-continue"}, key=key)
        connection = begin(method, path, headers.items())
        is_invited = connection.recv(100).startswith(b"HTTP/1.1 100")
        self.held.append(connection) if is_invited else connection.close()
        return is_invited

    def count_closed(self):
        poll = select.poll()
        for connection in self.held:
            poll.register(connection, select.POLLIN)
        return len(poll.poll(0))

    def test_they_cannot_keep_the_memory_from_another(self):
        # Two empty the pool, and the rest the reserve.
        for key in KEYS[:2] * 64 + KEYS[2:66]:
            self.assertTrue(self.hold(key, "POST", f"/{self.bucket}?delete=", 4 * MIB))
        self.assertEqual(self.keys(), [])
        self.assertLessEqual(self.count_closed(), 1)

    def fill_spool(self, key):
        # Each takes as much as it leaves for the others. Other programs may fill or free the disk.
        size = 5 << 30
        while size >= MIB and len(self.held) < 900:
            if not self.hold(key, "PUT", f"/{self.bucket}/f", size):
                size //= 2

    def test_they_cannot_keep_the_spool_from_another(self):
        for key in KEYS[:30]:
            despite_slow_down(client(key).create_bucket, Bucket=self.bucket)
            self.fill_spool(key)
        self.assertTrue(self.held)
        despite_slow_down(self.put, "f", bytes(4 * MIB))

    def test_one_tenant_s_keys_cannot_have_another_s_slow_upload_closed(self):
        despite_slow_down(client(KEYS[0]).create_bucket, Bucket=self.bucket)
        self.assertTrue(self.hold(KEYS[0], "PUT", f"/{self.bucket}/slow", 64 * MIB))
        slow, keys = self.held[0], [issue("--write-only") for _ in range(6)]
        time.sleep(SLOW_AFTER_S)
        for key in keys:
            self.fill_spool(key)
        self.assertEqual(select.select([slow], [], [], 1)[0], [])

    def save_with_a_key_with_limits(self):
        """It is run by name, beside fewer tenants than the others."""
        key = issue("--write-only")
        for other in KEYS:
            despite_slow_down(client(other).create_bucket, Bucket=self.bucket)
            self.fill_spool(other)
        time.sleep(SLOW_AFTER_S)
        self.assertTrue(self.hold(key, "PUT", f"/{self.bucket}/f", MIB), "the key was shut out")
