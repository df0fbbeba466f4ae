"""Errors that no other test provokes. `send` fails if any error in any test has no message."""

from lab import KEY, Lab, send, signed


class Messages(Lab):
    def test_the_errors_of_malformed_requests(self):
        self.put("f", b"data")
        bucket, file = f"/{self.bucket}", f"/{self.bucket}/f"
        for method, path, headers, body, code in [
            ("PUT", "/No_Such_Name", {}, "", "InvalidBucketName"),
            ("GET", f"{bucket}/{'k' * 1025}", {}, "", "KeyTooLongError"),
            ("GET", f"{bucket}/%ff", {}, "", "InvalidURI"),
            ("POST", f"{bucket}?delete", {}, "<Delete", "MalformedXML"),
            ("GET", f"{file}?versionId=1", {}, "", "NoSuchVersion"),
            ("GET", f"{file}?partNumber=2", {}, "", "InvalidPart"),
            ("GET", f"{file}?partNumber=two", {}, "", "InvalidArgument"),
            ("PUT", f"{bucket}/g", {"Transfer-Encoding": "chunked"}, "0\r\n\r\n", "MissingContentLength"),
            ("GET", f"{bucket}?website", {}, "", "NotImplemented"),
        ]:
            self.assertEqual(send(method, path, signed(method, path, headers), body)[1], code, path)
        self.assertEqual(send("GET", file, signed("GET", file, key=(KEY[0], "wrong")))[1], "SignatureDoesNotMatch")

    def test_each_error_of_a_batch(self):
        self.put("f", b"data")
        objects = [{"Key": "f", "Size": 1}, {"Key": "f", "VersionId": "1"}, {"Key": "f", "VersionId": "?"}]
        errors = self.call("delete_objects", Delete={"Objects": objects})["Errors"]
        self.assertEqual([bool(error.get("Message")) for error in errors], [True] * 3)
