"""Listings of the bucket `lab`, at a gateway that is in read-only mode and has an unread sector."""

import unittest

from lab import ENDPOINT, client, send, signed

LISTINGS = ["/", "/lab", "/lab?list-type=2", "/lab?versions="]


class ShortListings(unittest.TestCase):
    def test_no_request_gets_one_although_it_asks_as_earlier_releases_did(self) -> None:
        for path in LISTINGS:
            for headers in [{}, {"x-lanternvault-unread-sectors": "allow"}]:
                answer = send("GET", ENDPOINT + path, signed("GET", path, headers))
                self.assertEqual(answer[0], 503, (path, headers))

    def test_nor_does_a_link_whether_or_not_its_client_gives_a_name(self) -> None:
        url = client().generate_presigned_url("list_objects_v2", {"Bucket": "lab"})
        self.assertEqual(send("GET", url)[0], 503)
        self.assertEqual(send("GET", url, {"User-Agent": "curl/8"})[0], 503)
