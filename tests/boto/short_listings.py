"""Listings of the bucket `lab`, at a gateway that has an unread sector and allows stale answers."""

import unittest

from lab import ENDPOINT, client, send, signed

LISTINGS = ["/", "/lab", "/lab?list-type=2", "/lab?versions="]


class ShortListings(unittest.TestCase):
    def test_a_request_gets_one_only_if_it_asks(self) -> None:
        for path in LISTINGS:
            for headers, status in [({}, 503), ({"x-lanternvault-unread-sectors": "allow"}, 200)]:
                answer = send("GET", ENDPOINT + path, signed("GET", path, headers))
                self.assertEqual(answer[0], status, (path, headers))

    def test_the_command_of_release_0_2_gives_no_name_and_signs_in_the_query(self) -> None:
        url = client().generate_presigned_url("list_objects_v2", {"Bucket": "lab"})
        self.assertEqual(send("GET", url)[0], 200)
        self.assertEqual(send("GET", url, {"User-Agent": "curl/8"})[0], 503)
