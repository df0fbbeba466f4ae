"""Requests whose host may name their bucket. Every name leads to the gateway, as with a wildcard DNS record."""

import socket
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from lab import ENDPOINT, KEY, Lab, send

GATEWAY = urlsplit(ENDPOINT)
resolve = socket.getaddrinfo
socket.getaddrinfo = lambda _host, *rest, **more: resolve(GATEWAY.hostname, *rest, **more)


def at(host: str, style: str) -> Any:
    config = Config(s3={"addressing_style": style}, proxies={}, retries={"total_max_attempts": 1}, read_timeout=240)
    url = f"{GATEWAY.scheme}://{host}:{GATEWAY.port}"
    return boto3.client("s3", endpoint_url=url, aws_access_key_id=KEY[0], aws_secret_access_key=KEY[1], config=config)


class Hosts(Lab):
    def assert_harmless(self, host: str, bucket: str) -> None:
        """Uses a key in `bucket` that begins with the name of this test's own bucket."""
        self.put("a", b"current")
        virtual, name = at(host, "virtual"), {"Bucket": bucket, "Key": f"{self.bucket}/a"}
        self.refused("InvalidRequest", virtual.put_object, **name, Body=b"old")
        self.refused("InvalidRequest", virtual.delete_object, **name)
        self.refused("InvalidRequest", virtual.get_object, **name)
        self.refused("InvalidRequest", virtual.put_object, Bucket=bucket, Key="done.flag")
        self.assertEqual(self.get("a"), b"current")

    def assert_works(self, host: str) -> None:
        at(host, "path").put_object(Bucket=self.bucket, Key="b", Body=host.encode())
        self.assertEqual(self.get("b"), host.encode())


class Unnamed(Hosts):
    """The gateway has been told no names."""

    def test_every_host_that_may_name_a_bucket_is_refused(self) -> None:
        for bucket in ["backups", "raw.data", "deleted"]:
            self.s3.create_bucket(Bucket=bucket)
        self.s3.delete_bucket(Bucket="deleted")
        for host in ["unseen.lab.test", "s3.lab.test", "localhost"]:
            for bucket in ["backups", "raw.data", "deleted", "misspelt"]:
                self.assert_harmless(host, bucket)
        self.assert_works("localhost")

    def test_no_request_makes_a_host_an_endpoint(self) -> None:
        path = at("data.lab.test", "path")
        self.refused("InvalidRequest", path.list_objects_v2, Bucket=self.bucket)
        self.refused("InvalidRequest", path.create_bucket, Bucket="data")
        with self.assertRaisesRegex(ClientError, "data.lab.test.*`host_names`"):
            self.assert_works("data.lab.test")

    def test_a_key_that_is_named_like_a_path_of_the_gateway_s_is_refused(self) -> None:
        virtual = at("lab.test", "virtual")
        for call in [virtual.put_object, virtual.get_object]:
            self.refused("InvalidRequest", call, Bucket=self.bucket, Key="_ready")

    def test_a_stranger_learns_of_no_bucket_from_the_host(self) -> None:
        self.s3.create_bucket(Bucket="secret")
        self.put("a", b"public")
        self.call("put_bucket_acl", ACL="public-read")
        for host in ["secret.lab.test", "absent.lab.test"]:
            self.assertEqual(send("GET", f"/{self.bucket}/a", {"Host": host})[0], 400)


class Named(Hosts):
    """Its `host_names` or its certificate has data.lab.test."""

    def test_an_endpoint_that_is_named_like_a_bucket(self) -> None:
        self.s3.create_bucket(Bucket="data")
        self.assert_works("data.lab.test")


class Configured(Named):
    """Its `host_names` has lab.test too."""

    def test_the_names_below_an_endpoint_are_refused(self) -> None:
        for host in ["data.lab.test", "lab.test"]:
            self.assert_works(host)
            self.assert_harmless(host, "misspelt")
