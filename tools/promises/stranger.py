#!/usr/bin/env python3
"""A hostile peer with one address and any number of keys, for the scenario `hostile`. It calls only this machine.

    stranger.py ATTACK SECONDS SEED PORT ...

It speaks just enough of the roles' transport: TLS 1.3 with raw Ed25519 keys, and HTTP/2. At the end it prints what it did, as JSON.
"""
import contextlib, hashlib, hmac, json, os, random, resource, socket, struct, sys, threading, time
from collections import Counter

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

ADDRESS = "127.0.0.2"
DATA, HEADERS, RST_STREAM, SETTINGS, PING = 0, 1, 3, 4, 6
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")
LANES = "proof", "control", "bulk", "lease"
CALLS = """ledger/balance/1 ledger/batches/1 ledger/custody/1 ledger/data-roots/1 ledger/directory/1 ledger/faults/1 ledger/history/1 ledger/locate/1
    ledger/now/1 ledger/outcome/1 ledger/repairs/2 ledger/roster/1 ledger/sectors/1 ledger/status/2 ledger/verdicts/3 ledger/windows/1
    ledger/confirm-lease/2 node/batches/1 node/challenge/1 node/directory/1 node/expect-batches/1 node/find-replicas/1 node/free-pads/1 node/mask/1
    node/masked/1 node/pad/1 node/read/1 node/roots/1 node/seal-soon/1 node/sealed/1 node/vitals/1 verifier/call-back/1 verifier/certify-batch/1
    verifier/certify/1 verifier/checkpoints/1 verifier/clock/1 verifier/collect/2 verifier/committee/1 verifier/parts/1 verifier/pulse/2 verifier/submit/2""".split()
done = Counter()


def raw(key):
    return key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def vector(width, body):
    return len(body).to_bytes(width, "big") + body


def extension(kind, body):
    return struct.pack(">H", kind) + vector(2, body)


def extensions(body):
    found = {}
    while body:
        kind, length = struct.unpack(">HH", body[:4])
        found[kind], body = body[4:4 + length], body[4 + length:]
    return found


def expand(secret, label, context=b"", length=32):
    return hmac.digest(secret, struct.pack(">H", length) + vector(1, b"tls13 " + label) + vector(1, context) + b"\1", "sha256")[:length]


def extract(salt, material):
    return hmac.digest(salt, material, "sha256")


class Cipher:
    def __init__(self, secret):
        self.secret, self.aead, self.count = secret, AESGCM(expand(secret, b"key", length=16)), 0
        self.iv = int.from_bytes(expand(secret, b"iv", length=12), "big")

    def nonce(self):
        self.count += 1
        return (self.iv ^ (self.count - 1)).to_bytes(12, "big")


class Link:
    """One connection, after `dial`."""

    def __init__(self, sock):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock, self.transcript, self.reading, self.writing, self.pending = sock, b"", None, None, b""

    def exactly(self, count):
        data = b""
        while len(data) < count:
            if not (more := self.sock.recv(count - len(data))):
                raise ConnectionError("closed")
            data += more
        return data

    def take(self, count):
        while len(self.pending) < count:
            head = self.exactly(5)
            body = self.exactly(int.from_bytes(head[3:], "big"))
            if head[0] == 23:
                body = self.reading.aead.decrypt(self.reading.nonce(), body, head).rstrip(b"\0")
                head, body = body[-1:], body[:-1]
            if head[0] == 21:
                raise ConnectionError(f"alert {body.hex()}")
            self.pending += body if head[0] != 20 else b""
        data, self.pending = self.pending[:count], self.pending[count:]
        return data

    def records(self, data, kind=23):
        out = []
        for at in range(0, len(data), 16384):
            piece = data[at:at + 16384] + bytes([kind])
            head = b"\x17\3\3" + struct.pack(">H", len(piece) + 16)
            out.append(head + self.writing.aead.encrypt(self.writing.nonce(), piece, head))
        return b"".join(out)

    def send(self, data, kind=23):
        data = self.records(data, kind) if self.writing else b"\x16\3\3" + vector(2, data)
        self.sock.sendall(data)
        done["bytes"] += len(data)

    def say(self, kind, body):
        message = bytes([kind]) + vector(3, body)
        self.transcript += message
        self.send(message, 22)

    def hear(self):
        head = self.take(4)
        body = self.take(int.from_bytes(head[1:], "big"))
        self.transcript += head + body
        return head[0], body

    def hash(self):
        return hashlib.sha256(self.transcript).digest()

    def ciphers(self, salt, material, stage):
        secret = extract(expand(salt, b"derived", hashlib.sha256().digest()), material)
        return secret, *(Cipher(expand(secret, side + b" " + stage + b" traffic", self.hash())) for side in (b"c", b"s"))

    def prove(self, key):
        self.say(11, b"\0" + vector(3, vector(3, KEY_PREFIX + raw(key)) + b"\0\0"))
        self.say(15, b"\x08\x07" + vector(2, key.sign(b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + self.hash())))
        self.say(20, hmac.digest(expand(self.writing.secret, b"finished"), self.hash(), "sha256"))

    def until_finished(self):
        while self.hear()[0] != 20:
            pass


def frame(kind, flags=0, stream=0, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def call(stream, name, body=b""):
    """The frames of one call."""
    head = b"\x83\x87\x01\x01p\x04" + vector(1, b"/" + name.encode())
    return frame(HEADERS, 4, stream, head) + frame(DATA, 1, stream, body) if body else frame(HEADERS, 5, stream, head)


def connect(port):
    return socket.create_connection(("127.0.0.1", port), 10, (ADDRESS, 0))


def dial(port, lane, settings=b""):
    """Connects under a new key."""
    link, share = Link(connect(port)), X25519PrivateKey.generate()
    offers = [extension(43, b"\2\3\4"), extension(10, b"\0\2\0\x1d"), extension(13, b"\0\2\x08\x07"), extension(19, b"\1\2"), extension(20, b"\1\2"),
              extension(51, vector(2, b"\0\x1d" + vector(2, raw(share)))),
              extension(16, vector(2, vector(1, b"lanternvault/1/" + lane.encode())))]
    link.say(1, b"\3\3" + os.urandom(32) + b"\0" + b"\0\2\x13\x01" + b"\1\0" + vector(2, b"".join(offers)))
    theirs = X25519PublicKey.from_public_bytes(extensions(link.hear()[1][40:])[51][-32:])
    secret, link.writing, link.reading = link.ciphers(extract(bytes(32), bytes(32)), share.exchange(theirs), b"hs")
    link.until_finished()
    _, writing, reading = link.ciphers(secret, bytes(32), b"ap")
    link.prove(Ed25519PrivateKey.generate())
    link.writing, link.reading = writing, reading
    done["handshakes"] += 1
    link.send(PREFACE + frame(SETTINGS, body=settings) + frame(SETTINGS, 1))
    return link


def drain(link):
    """Throws away whatever has been answered."""
    link.sock.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while link.sock.recv(1 << 20):
            pass
    link.sock.settimeout(10)


BURST = b"".join(frame(SETTINGS, body=struct.pack(">HI", 4, 1000 + n % 2)) for n in range(15_000))


def settings(port, rng):
    """Each of these frames makes a server visit all the calls that are waiting for the rest of their bodies."""
    link = dial(port, rng.choice(LANES))
    link.send(b"".join(call(2 * n + 1, name, b"x")[:-10] for name in [rng.choice(CALLS)] for n in range(512)))
    for _ in range(20):
        link.send(BURST)
        link.exactly(15_000 * 9)


def pings(port, rng):
    """Replies to pings that were never sent."""
    link = dial(port, rng.choice(LANES))
    for _ in range(20):
        link.send(frame(PING, 1, 0, bytes(8)) * 10_000)


def resets(port, rng):
    """Calls that are cancelled as soon as they are made."""
    link, name = dial(port, rng.choice(LANES)), rng.choice(CALLS)
    for first in range(1, 20_000, 1000):
        link.send(b"".join(call(stream, name) + frame(RST_STREAM, 0, stream, struct.pack(">I", 8)) for stream in range(first, first + 1000, 2)))
        drain(link)


def junk(port, rng):
    """Calls of every kind, transactions among them. Their bodies are mostly small numbers, so that some can be decoded."""
    link = dial(port, rng.choice(LANES))
    body = lambda: bytes(rng.choices([0, 0, 0, 1, 1, 2, 32, 127, 255], k=rng.choice([0, 1, 2, 3, 4, 8, 32, 33, 34, 64, 100, 200])))
    for first in range(1, 2000, 200):
        link.send(b"".join(call(stream, rng.choice(CALLS), body()) for stream in range(first, first + 200, 2)))
        time.sleep(0.05)
        drain(link)


def huge(port, rng):
    """A call whose body never ends, whatever the server's window allows."""
    link = dial(port, rng.choice(LANES))
    link.send(call(1, rng.choice(CALLS), b"x")[:-10])
    for _ in range(256):
        link.send(frame(DATA, 0, 1, b"\xff" * 16384) * 16)
        drain(link)


def deaf(port, rng):
    """Calls whose replies may never be sent, since the window is zero."""
    link = dial(port, "control", settings=struct.pack(">HI", 4, 0))
    link.send(b"".join(call(2 * n + 1, ["verifier/clock/1", "node/free-pads/1"][n % 2]) for n in range(512)))
    return link


def idle(port, rng):
    """A connection that says nothing, or only the start of a handshake or of a request."""
    sock = connect(port)
    sock.sendall(rng.choice([b"", b"\x16\3\3\x3f\0\1", b"PUT /lab/slow HTTP/1.1\r\nHost: "]))
    return sock


# For each attack: its threads for each port, and how many times each may repeat it.
ATTACKS = {settings: (120, 100), pings: (4, 1000), resets: (8, 1000), junk: (8, 1000), huge: (8, 1000), deaf: (2, 1000), idle: (2, 1000)}


def main():
    name, seconds, seed, *ports = sys.argv[1:]
    attack, held, go = next(attack for attack in ATTACKS if attack.__name__ == name), [], threading.Event()
    threads, rounds = ATTACKS[attack]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    def run(port, rng):
        go.wait()
        for _ in range(rounds):
            try:
                held.append(attack(port, rng))
            except OSError:
                done["cut off"] += 1
                time.sleep(0.1)

    for number, port in enumerate(ports * threads):
        threading.Thread(target=run, args=(int(port), random.Random(f"{seed} {number}")), daemon=True).start()
    go.set()
    time.sleep(float(seconds))
    print(json.dumps(dict(done, held=sum(map(bool, list(held))))), flush=True)
    os._exit(0)


if __name__ == "__main__":
    main()
