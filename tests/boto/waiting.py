"""Whom a gateway keeps waiting when it cannot list. Its address is all that these tests need of it."""

import http.client
import unittest
from urllib.parse import urlsplit

from lab import ENDPOINT, KEY, signed

LISTING = "/lab?list-type=2&prefix="
S5CMD = {"User-Agent": "aws-sdk-go/1.44.298 (go1.23.4; linux; amd64)"}
MC = {"User-Agent": "MinIO (linux; amd64) minio-go/v7.0.90 mc/DEVELOPMENT.GOGET"}
# Shorter than the pause that mc is given.
PATIENCE_S = 10


def status(headers: dict[str, str], patience_s: int = PATIENCE_S) -> int:
    connection = http.client.HTTPConnection(urlsplit(ENDPOINT).netloc, timeout=patience_s)
    try:
        connection.request("GET", LISTING, headers=headers)
        return connection.getresponse().status
    finally:
        connection.close()


class CannotList(unittest.TestCase):
    def test_no_stranger_waits(self) -> None:
        for agent in [S5CMD, MC]:
            self.assertEqual(status(agent), 503)
            self.assertEqual(status(signed("GET", LISTING, agent, key=(KEY[0], "wrong"))), 503)

    def test_nor_does_another_program_on_s5cmd_s_library(self) -> None:
        agent = {"User-Agent": S5CMD["User-Agent"] + " Terraform/1.5"}
        self.assertEqual(status(signed("GET", LISTING, agent)), 503)

    def test_s5cmd_waits(self) -> None:
        self.assertRaises(TimeoutError, status, signed("GET", LISTING, S5CMD), 2)


class UnknownHost(unittest.TestCase):
    def test_s5cmd_waits_if_it_signs(self) -> None:
        headers = {**S5CMD, "Host": "s3.lab.test"}
        self.assertEqual(status(headers), 400)
        self.assertRaises(TimeoutError, status, signed("GET", LISTING, headers), 2)
