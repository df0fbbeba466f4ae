"""Requests through HAProxy, whose first gateway says that it is ready and hangs up on its first request."""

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


class Later(Lab):
    def test_that_put_is_not_saved(self) -> None:
        self.bucket = "ready"
        self.assertNotIn("once", self.keys())

    def test_headers_keep_s3_s_spelling(self) -> None:
        names: list[str] = []
        self.s3.meta.events.register("after-call", lambda http_response, **_: names.extend(http_response.headers))
        self.put("a", b"a", Metadata={"run": "17"})
        self.get("a")
        self.assertLessEqual({"ETag", "Last-Modified", "Content-Length", "x-amz-meta-run"}, set(names))

    def test_signed_paths_headers_and_large_bodies_pass_as_they_are(self) -> None:
        key, body, metadata = "two//slashes/ %2F+ü", os.urandom(MIB + 1), {"run_id.v2": "v" * 8000}
        self.put(key, body, Metadata=metadata)
        self.assertEqual((self.keys(), self.call("head_object", key)["Metadata"]), ([key], metadata))
        self.assertTrue(self.get(key) == body)
