"""Requests through nginx, whose first gateway hangs up on every connection."""

import os

from botocore.awsrequest import AWSPreparedRequest
from botocore.exceptions import ClientError
from lab import MIB, Lab, client


class FirstRequest(Lab):
    def setUp(self) -> None:
        self.s3, self.bucket = client(), "ready"

    def test_a_put_whose_gateway_fails_is_not_sent_to_another_and_s3fs_gets_a_500(self) -> None:
        def as_s3fs(request: AWSPreparedRequest, **_: object) -> None:
            request.headers["User-Agent"] = "s3fs/1.90"

        self.s3.meta.events.register("before-send", as_s3fs)
        with self.assertRaisesRegex(ClientError, "500"):
            self.put("once", IfNoneMatch="*")
        self.assertNotIn("once", self.keys())


class Later(Lab):
    def test_signed_paths_headers_and_large_bodies_pass_as_they_are(self) -> None:
        key, body, metadata = "two//slashes/ %2F+ü", os.urandom(MIB + 1), {"run_id.v2": "v" * 8000}
        self.put(key, body, Metadata=metadata)
        self.assertEqual((self.keys(), self.call("head_object", key)["Metadata"]), ([key], metadata))
        self.assertTrue(self.get(key) == body)
