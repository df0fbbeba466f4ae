"""What the boto3 tests share. `tests/network/s3.rs` starts a network and runs them against it."""

import base64
import hashlib
import http.client
import os
import re
import unittest
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
KEY = (os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
MIB = 1 << 20


def client(key=KEY, signature="s3v4"):
    """A client that never retries, so that no test can pass at the second attempt."""
    config = Config(
        signature_version=signature,
        retries={"total_max_attempts": 1},
        read_timeout=240,
        max_pool_connections=64,
    )
    return boto3.client("s3", aws_access_key_id=key[0], aws_secret_access_key=key[1], config=config)


def b64(digest):
    return base64.b64encode(digest).decode()


def crc32(data):
    return b64(zlib.crc32(data).to_bytes(4, "big"))


def md5(data):
    return hashlib.md5(data).hexdigest()


def spooled(upload):
    """The names of an upload's files in the gateway's spool."""
    return os.listdir(os.path.join(os.environ["SPOOL"], upload))


def at_once(work, items):
    with ThreadPoolExecutor(64) as pool:
        return list(pool.map(work, items))


def signed(method, path, headers=None, payload="UNSIGNED-PAYLOAD", key=KEY):
    """The headers of a request that is signed as given, whatever body is then sent."""
    headers = {"X-Amz-Content-SHA256": payload, **(headers or {})}
    request = AWSRequest(method, ENDPOINT + path, headers)
    SigV4Auth(Credentials(*key), "s3", "us-east-1").add_auth(request)
    return dict(request.headers)


def send(method, url, headers=None, body=b""):
    """Sends exactly this. Gives the status, and the error's code or else the body."""
    connection = http.client.HTTPConnection(urlsplit(ENDPOINT).netloc, timeout=240)
    try:
        connection.request(method, url.removeprefix(ENDPOINT), body, headers or {})
    except ConnectionError:
        pass  # It was refused before it was all sent, and the answer says why.
    response = connection.getresponse()
    text = response.read()
    connection.close()
    code = re.search(rb"<Code>(.*)</Code>", text) if response.status >= 300 else None
    assert not code or re.search(rb"<Message>[^<]", text), f"an error has no message: {text}"
    return response.status, code[1].decode() if code else text


class Lab(unittest.TestCase):
    """Each test has a bucket of its own."""

    maxDiff = None

    def setUp(self):
        self.s3, self.bucket = client(), uuid.uuid4().hex
        self.s3.create_bucket(Bucket=self.bucket)

    def call(self, operation, key=None, **more):
        named = {} if key is None else {"Key": key}
        return getattr(self.s3, operation)(Bucket=self.bucket, **named, **more)

    def put(self, key, body=b"", **more):
        return self.call("put_object", key, Body=body, **more)

    def get(self, key, **more):
        return self.call("get_object", key, **more)["Body"].read()

    def keys(self):
        return [item["Key"] for item in self.call("list_objects_v2").get("Contents", [])]

    def refused(self, code, work, *args, **more):
        with self.assertRaises(ClientError) as caught:
            work(*args, **more)
        self.assertEqual(caught.exception.response["Error"]["Code"], code)
        self.assertTrue(caught.exception.response["Error"].get("Message"), f"{code} has no message")
