"""Requests whose host may name their bucket. Every name leads to the gateway, as with a wildcard DNS record."""

import socket
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from lab import ENDPOINT, KEY, Lab, send, signed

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


class ByDefault(Hosts):
    def test_a_host_that_names_a_bucket_is_refused(self) -> None:
        for bucket in ["backups", "raw.data", "deleted"]:
            self.s3.create_bucket(Bucket=bucket)
        self.s3.delete_bucket(Bucket="deleted")
        for bucket in ["backups", "raw.data", "deleted"]:
            self.assert_harmless("gateway.lab.test", bucket)
        self.assert_works("gateway.lab.test")

    def test_a_misspelt_bucket_before_an_endpoint_is_refused(self) -> None:
        at("listed.lab.test", "path").list_objects_v2(Bucket=self.bucket)
        for host in ["listed.lab.test", "s3.lab.test", "localhost"]:
            self.assert_harmless(host, "misspelt")
            self.assert_works(host)

    def test_so_it_is_before_a_host_that_was_only_used_for_uploads(self) -> None:
        self.assert_works("used.lab.test")
        self.assert_harmless("used.lab.test", "misspelt")

    def test_no_request_makes_a_bucket_s_host_an_endpoint(self) -> None:
        self.s3.create_bucket(Bucket="scans")
        send("GET", "/a.dat?receipt=", signed("GET", "/a.dat?receipt=", {"Host": "scans.asked.lab.test"}))
        self.assert_harmless("asked.lab.test", "scans")
        at("scans.own.lab.test", "path").list_objects_v2(Bucket="scans")
        self.assert_works("own.lab.test")
        self.assert_harmless("own.lab.test", "scans")

    def test_a_bucket_can_be_named_after_the_endpoint(self) -> None:
        at("archive.lab.test", "path").create_bucket(Bucket="archive")
        self.assert_works("archive.lab.test")
        self.assert_harmless("archive.lab.test", "archive")

    def test_a_stranger_learns_of_no_bucket_from_the_host(self) -> None:
        self.s3.create_bucket(Bucket="secret")
        self.put("a", b"public")
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(send("GET", f"/{self.bucket}/a", {"Host": "secret.lab.test"}), (200, b"public"))

    def test_a_listing_shows_that_a_doubtful_host_is_an_endpoint(self) -> None:
        at("eu.s3.lab.test", "path").list_objects(Bucket=self.bucket)
        self.assert_works("eu.s3.lab.test")


class AfterARestart(Hosts):
    """The gateway now has `host_names`."""

    def test_what_was_learned_is_kept(self) -> None:
        self.assert_works("archive.lab.test")
        self.assert_harmless("listed.lab.test", "misspelt")

    def test_the_operator_s_names_need_no_listing(self) -> None:
        self.assert_works("backups.campus.test")
        self.assert_harmless("backups.campus.test", "misspelt")


class Ambiguous(Hosts):
    """The first requests through a host, of which the gateway has been told nothing."""

    def test_a_misspelt_bucket(self) -> None:
        self.assert_harmless("unseen.lab.test", "misspelt")

    def test_an_endpoint_that_is_named_like_a_bucket(self) -> None:
        self.s3.create_bucket(Bucket="data")
        self.assert_works("data.lab.test")

    def test_such_an_endpoint_below_another(self) -> None:
        at("data.lab.test", "path").create_bucket(Bucket="data")
        self.assert_works("lab.test")
        self.assert_works("data.lab.test")
        self.assert_harmless("data.lab.test", "data")
        self.assert_harmless("lab.test", self.bucket)

    def test_the_same_for_an_older_bucket(self) -> None:
        self.s3.create_bucket(Bucket="data")
        at("data.lab.test", "path").list_objects_v2(Bucket="data")
        self.assert_works("lab.test")
        self.assert_works("data.lab.test")
