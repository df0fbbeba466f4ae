"""A presigned URL allows only the operation that was signed, whatever its holder adds or takes away."""

import re
import unittest
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from lab import Lab, client, send

GRAMMAR = (Path(__file__).parents[2] / "crates/s3/src/grammar.rs").read_text()
# Each row of the gateway's own table: the operations, and their parameters.
ROWS = re.findall(r'((?:"[A-Z]\w+"[\s|]*)+)=>[\s{]*\(\s*"([^"]*)"', GRAMMAR)
PARAMETERS = {name: set(re.findall(r"[\w-]+", own)) for names, own in ROWS for name in re.findall(r"\w+", names)}
BODIES = {
    "legal-hold": b"<LegalHold><Status>OFF</Status></LegalHold>",
    "retention": b"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>",
}
REFUSALS = [(403, "AccessDenied"), (403, "SignatureDoesNotMatch"), (501, "NotImplemented")]


def names_in(url: str) -> set[str]:
    return {name for name, _ in parse_qsl(urlsplit(url).query, keep_blank_values=True)}


class Presigned(Lab):
    def setUp(self) -> None:
        super().setUp()
        self.call("put_object_lock_configuration", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
        self.put("f", b"evidence", ObjectLockLegalHoldStatus="ON")
        self.upload = self.call("create_multipart_upload", "f")["UploadId"]
        model = self.s3.meta.service_model
        self.operations = [model.operation_model(name) for name in model.operation_names]
        # Those of S3, whether or not the gateway has them, and those of its own additions.
        self.selectors = {name: name for it in self.operations for name in names_in(it.http["requestUri"])}
        self.selectors |= {own.split()[0]: own.split()[0] for names, own in ROWS if self.is_an_addition(names)}
        self.selectors |= {"uploadId": f"uploadId={self.upload}", "list-type": "list-type=2"}

    def is_an_addition(self, names: str) -> bool:
        return not set(re.findall(r"\w+", names)) & {it.name for it in self.operations}

    def links(self, signature: str) -> Iterator[tuple[str, str, str]]:
        """The name, the method and a URL of each of S3's operations that the gateway has."""
        s3 = client(signature=signature)
        # botocore would take an XML body for JSON, and a link covers no body.
        s3.meta.events.register("before-sign.s3", lambda request, **_: setattr(request, "data", b""))
        calls = {name: call for call, name in s3.meta.method_to_api_mapping.items()}
        given = {"Bucket": self.bucket, "Key": "f", "UploadId": self.upload, "CopySource": f"{self.bucket}/f"}

        def least(shape: Any) -> Any:
            if shape.type_name == "structure":
                return {name: given.get(name) or least(shape.members[name]) for name in shape.required_members}
            return {"list": [], "integer": 1, "string": "x"}[shape.type_name]

        for it in self.operations:
            if it.name in PARAMETERS:
                yield it.name, it.http["method"], s3.generate_presigned_url(calls[it.name], least(it.input_shape))

    def assert_refused(self, method: str, url: str, headers: dict[str, str] | None = None, body: bytes = b"") -> None:
        refusals = [(status, b"") for status, _ in REFUSALS] if method == "HEAD" else REFUSALS
        self.assertIn(send(method, url, headers, body if method == "PUT" else b""), refusals, f"{method} {url}")

    def test_no_link_can_be_turned_to_another_operation(self) -> None:
        self.assertLessEqual({"legal-hold", "attributes", "receipt", "access-keys"}, set(self.selectors))
        for signature in ["s3", "s3v4"]:
            links = list(self.links(signature))
            self.assertGreater(len(links), 45)
            for name, method, url in links:
                for selector, pair in self.selectors.items():
                    bare = re.sub(rf"(?<=[?&]){selector}(=[^&]*)?&", "", url)
                    if selector not in names_in(url):
                        self.assert_refused(method, f"{url}&{pair}", body=BODIES.get(selector, b""))
                    elif signature == "s3v4":
                        self.assert_refused(method, bare)
                    else:
                        # A link whose selector is not signed is good for nothing as it is.
                        self.assert_refused(method, url if selector in [*BODIES, "attributes"] else bare)
                for other in {"GET", "HEAD", "PUT", "POST", "DELETE"} - {method}:
                    self.assert_refused(other, url)
                if name in ["PutObject", "UploadPart", "CopyObject"]:
                    self.assert_refused(method, url, {"x-amz-copy-source": f"{self.bucket}/other"})
                    self.assert_refused(method, f"{url}&x-amz-copy-source={self.bucket}/other")
        self.assertEqual(len(self.call("list_object_versions")["Versions"]), 1)
        head = self.call("head_object", "f")
        self.assertEqual((head["ObjectLockLegalHoldStatus"], head.get("ObjectLockMode")), ("ON", None))

    def test_an_older_link_does_what_its_signature_names(self) -> None:
        links = {name: (method, url) for name, method, url in self.links("s3")}
        for name in (
            "GetObject HeadObject GetObjectAcl GetObjectTagging DeleteObjectTagging CreateMultipartUpload UploadPart "
            "UploadPartCopy ListParts AbortMultipartUpload PutObject DeleteObject"
        ).split():
            self.assertIn(send(*links[name])[0], [200, 204], name)

    @unittest.expectedFailure
    def test_an_older_link_to_a_hold_s_status_cannot_be_cut_down_to_one_for_the_file(self) -> None:
        """boto3 gives the two links the same signature, so no server can tell them apart."""
        url = next(url for name, _, url in self.links("s3") if name == "GetObjectLegalHold")
        self.assertNotEqual(send("GET", url.replace("legal-hold&", "")), (200, b"evidence"))
