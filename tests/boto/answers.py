"""The spelling, order and fields of answers, which clients rely on although no standard says so."""

import hashlib
import http.client
import os
import re
from collections.abc import Mapping
from typing import NamedTuple
from urllib.parse import urlsplit
from xml.etree import ElementTree

from lab import ENDPOINT, MIB, Lab, b64, crc32, md5, signed

DATA = b"0123456789"
LISTED = "LastModified ETag ChecksumAlgorithm ChecksumType Size Owner StorageClass"


class Answer(NamedTuple):
    status: int
    # With their names as they were spelled.
    headers: dict[str, str]
    body: bytes

    def inside(self, path: str = ".") -> list[ElementTree.Element]:
        """The elements inside the first element at this path, without their namespace."""
        found = ElementTree.fromstring(re.sub(rb' xmlns="[^"]*"', b"", self.body)).find(path)
        assert found is not None, self.body
        return list(found)

    def order(self, path: str = ".") -> str:
        return " ".join(element.tag for element in self.inside(path))


class Bare(Lab):
    def ask(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str] | None = None,
        body: bytes = b"",
        *,
        sign: bool = True,
    ) -> Answer:
        path = f"/{self.bucket}{path}"
        sent = signed(method, path, headers) if sign else dict(headers or {})
        connection = http.client.HTTPConnection(urlsplit(ENDPOINT).netloc, timeout=240)
        connection.request(method, path, body, {name: value.encode() for name, value in sent.items()})
        response = connection.getresponse()
        answer = Answer(response.status, dict(response.getheaders()), response.read())
        connection.close()
        return answer


class Headers(Bare):
    def test_their_names_are_spelled_as_s3_spells_them(self) -> None:
        kept = ["Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"]
        put = self.ask("PUT", "/f", dict.fromkeys([*kept, "X-Amz-Meta-Run"], "x"), DATA)
        self.assertLessEqual({"ETag", "Date", "Content-Length", "x-amz-version-id"}, set(put.headers))
        own = ["ETag", "Last-Modified", "Content-Length", "Content-Range", "Accept-Ranges", "x-amz-meta-run"]
        for method in ["GET", "HEAD"]:
            answer = self.ask(method, "/f", {"Range": "bytes=1-2"})
            self.assertEqual((answer.status, {*kept, *own} - set(answer.headers)), (206, set()))
        self.assertIn("Content-Type", self.ask("GET", "/absent").headers)
        self.assertEqual(self.ask("HEAD", "").headers["x-amz-bucket-region"], "us-east-1")

    def test_a_304_refreshes_a_cache_and_describes_no_body(self) -> None:
        put = self.put("f", DATA, ContentType="image/png", ContentEncoding="gzip", CacheControl="max-age=1")
        self.call("put_bucket_acl", ACL="public-read")
        whole = self.ask("GET", "/f").headers
        for method, sign in [("GET", True), ("HEAD", True), ("GET", False)]:
            status, headers, _ = self.ask(method, "/f", {"If-None-Match": put["ETag"], "Range": "bytes=99-"}, sign=sign)
            self.assertEqual(status, 304)
            for name in ["ETag", "Last-Modified", "Cache-Control", "x-amz-version-id"]:
                self.assertEqual(headers[name], whole[name])
            self.assertFalse({"Content-Type", "Content-Length", "Content-Encoding"} & set(headers))

    def test_overrides_apply_to_a_head_as_to_a_get(self) -> None:
        self.put("f", DATA, ContentType="image/png")
        for method in ["GET", "HEAD"]:
            headers = self.ask(method, "/f?response-content-type=text%2Fplain&response-expires=0").headers
            self.assertEqual((headers["Content-Type"], headers["Expires"]), ("text/plain", "0"))
        self.assertEqual(self.ask("GET", "/f?response-content-type=a%0D%0Ab").status, 400)
        self.assertEqual(self.ask("GET", "/f?response-etag=a").status, 501)

    def test_the_one_part_of_a_file_is_a_range(self) -> None:
        self.put("f", DATA)
        status, headers, body = self.ask("GET", "/f?partNumber=1")
        self.assertEqual((status, headers["Content-Range"], body), (206, "bytes 0-9/10", DATA))

    def test_an_error_says_what_it_is_about(self) -> None:
        self.put("f", DATA)
        beyond = self.ask("GET", "/f", {"Range": "bytes=10-"})
        self.assertEqual((beyond.status, beyond.headers["Content-Range"]), (416, "bytes */10"))
        self.assertIn(b"<ActualObjectSize>10</ActualObjectSize>", beyond.body)
        self.assertIn(b"<Key>a&amp;b</Key>", self.ask("GET", "/a&b").body)
        self.assertIn(f"<BucketName>{self.bucket}-x<".encode(), self.ask("GET", "-x").body)
        marker = self.call("delete_object", "f")["VersionId"]
        self.assertEqual(self.ask("HEAD", "/f").headers["x-amz-version-id"], marker)
        self.assertIn("Last-Modified", self.ask("HEAD", f"/f?versionId={marker}").headers)
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(set(self.ask("HEAD", "/f", sign=False).headers), set(self.ask("HEAD", "/never", sign=False).headers))


class Documents(Bare):
    def test_versions_and_deletions_are_one_sequence_by_key_and_newest_first(self) -> None:
        made = {}
        for key in ["a", "b"]:
            steps = [self.put(key), self.call("delete_object", key), self.put(key)]
            made[key] = [step["VersionId"] for step in steps]
        listing = self.ask("GET", "?versions=")
        entries = [(it.tag, it.findtext("VersionId")) for it in listing.inside() if len(it)]
        kinds = ["Version", "DeleteMarker", "Version"] * 2
        self.assertEqual(entries, list(zip(kinds, made["a"][::-1] + made["b"][::-1], strict=True)))
        self.assertEqual(listing.order("Version"), f"Key VersionId IsLatest {LISTED}")
        self.assertEqual(listing.order("DeleteMarker"), "Key VersionId IsLatest LastModified Owner")

    def test_a_listing_says_what_it_is_before_its_entries(self) -> None:
        for key in ["a", "b/c"]:
            self.put(key, DATA)
            self.call("create_multipart_upload", key)
        for query, head, entry in [
            ("", "Name Prefix Marker MaxKeys Delimiter", "Contents"),
            ("list-type=2&", "Name Prefix KeyCount MaxKeys Delimiter", "Contents"),
            ("versions=&", "Name Prefix KeyMarker VersionIdMarker MaxKeys Delimiter", "Version"),
            ("uploads=&", "Bucket KeyMarker UploadIdMarker NextKeyMarker NextUploadIdMarker Delimiter Prefix MaxUploads", "Upload"),
        ]:
            listing = self.ask("GET", f"?{query}delimiter=%2F&encoding-type=url")
            self.assertEqual(listing.order(), f"{head} EncodingType IsTruncated {entry} CommonPrefixes")
        self.assertEqual(listing.order("Upload"), "Key UploadId Initiator Owner StorageClass Initiated")
        listing = self.ask("GET", "")
        self.assertEqual(listing.order("Contents"), f"Key {LISTED}")
        self.assertEqual(listing.order("Contents/Owner"), "ID DisplayName")
        self.assertIn(f"<ETag>&quot;{md5(DATA)}&quot;</ETag>".encode(), listing.body)

    def test_the_answers_to_writes_have_s3_s_fields_in_its_order(self) -> None:
        upload = self.call("create_multipart_upload", "a+b")["UploadId"]
        etag = self.ask("PUT", f"/a+b?partNumber=1&uploadId={upload}", body=DATA).headers["ETag"]
        parts = self.ask("GET", f"/a+b?uploadId={upload}")
        head = "Bucket Key UploadId Initiator Owner StorageClass PartNumberMarker NextPartNumberMarker MaxParts"
        self.assertEqual((parts.order(), parts.order("Part")), (f"{head} IsTruncated Part", "PartNumber LastModified ETag Size"))
        listed = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
        done = self.ask("POST", f"/a+b?uploadId={upload}", body=listed.encode())
        self.assertEqual((done.order(), done.inside()[0].text), ("Location Bucket Key ETag", f"{ENDPOINT}/{self.bucket}/a+b"))
        copy = self.ask("PUT", "/c", {"x-amz-copy-source": f"{self.bucket}/a%2Bb"})
        self.assertEqual(copy.order(), "LastModified ETag")
        self.assertIn(b"<CopyObjectResult xmlns=", copy.body)
        deleted = self.ask("POST", "?delete=", body=b"<Delete><Object><Key>c</Key></Object></Delete>")
        self.assertEqual(deleted.order("Deleted"), "Key DeleteMarker DeleteMarkerVersionId")

    def test_a_file_that_is_xml_is_not_laid_out(self) -> None:
        xml = b'<?xml version="1.0"?><Version><Size>"</Size><Key/></Version>'
        self.put("f", xml, ContentType="application/xml")
        self.assertEqual(self.get("f"), xml)


class Checksums(Bare):
    def test_listings_name_each_checksum_s_algorithm_and_type(self) -> None:
        self.put("a", DATA, ChecksumAlgorithm="SHA1")
        self.ask("PUT", "/b", body=DATA)
        upload = self.call("create_multipart_upload", "c", ChecksumAlgorithm="SHA256")["UploadId"]
        [begun] = self.call("list_multipart_uploads")["Uploads"]
        self.assertEqual((begun.get("ChecksumAlgorithm"), begun.get("ChecksumType")), ("SHA256", "COMPOSITE"))
        part = {"PartNumber": 1, "ETag": self.ask("PUT", f"/c?partNumber=1&uploadId={upload}", body=DATA).headers["ETag"]}
        self.call("complete_multipart_upload", "c", UploadId=upload, MultipartUpload={"Parts": [part]})
        for listing, entries in [("objects", "Contents"), ("objects_v2", "Contents"), ("object_versions", "Versions")]:
            listed = [(it.get("ChecksumAlgorithm"), it.get("ChecksumType")) for it in self.call(f"list_{listing}")[entries]]
            self.assertEqual(listed, [(["SHA1"], "FULL_OBJECT"), (None, None), (["SHA256"], "COMPOSITE")])

    def test_a_copy_gets_the_checksum_that_it_asks_for(self) -> None:
        parts = [os.urandom(5 * MIB), DATA]
        whole = b"".join(parts)
        upload = self.call("create_multipart_upload", "f", ChecksumAlgorithm="SHA256", Metadata={"a": "b"})["UploadId"]
        sent = [
            {"PartNumber": number, "ETag": self.ask("PUT", f"/f?partNumber={number}&uploadId={upload}", body=part).headers["ETag"]}
            for number, part in enumerate(parts, 1)
        ]
        self.call("complete_multipart_upload", "f", UploadId=upload, MultipartUpload={"Parts": sent})
        for key, algorithm, wanted in [("g", "CRC32", crc32(whole)), ("f", "SHA256", b64(hashlib.sha256(whole).digest()))]:
            result = self.call("copy_object", key, CopySource=f"{self.bucket}/f", ChecksumAlgorithm=algorithm)["CopyObjectResult"]
            got = self.call("get_object", key, ChecksumMode="ENABLED")
            for it in [result, got]:
                self.assertEqual((it[f"Checksum{algorithm}"], it["ChecksumType"]), (wanted, "FULL_OBJECT"))
            self.assertEqual((got["ETag"], got["Metadata"], got["Body"].read() == whole), (f'"{md5(whole)}"', {"a": "b"}, True))

    def test_an_algorithm_or_a_type_is_never_ignored(self) -> None:
        asked = self.ask("PUT", "/f", {"x-amz-checksum-algorithm": "CRC32"}, DATA)
        self.assertEqual(asked.headers["x-amz-checksum-crc32"], crc32(DATA))
        for name, value in [("checksum-algorithm", "SHA1"), ("sdk-checksum-algorithm", "SHA1"), ("checksum-type", "COMPOSITE")]:
            self.assertEqual(self.ask("PUT", "/g", {"x-amz-checksum-crc32": crc32(DATA), f"x-amz-{name}": value}, DATA).status, 400, name)
        self.refused("InvalidRequest", self.call, "create_multipart_upload", "g", ChecksumType="FULL_OBJECT")
        upload = self.call("create_multipart_upload", "g", ChecksumAlgorithm="CRC32")["UploadId"]
        part = {"PartNumber": 1, "ETag": self.call("upload_part", "g", UploadId=upload, PartNumber=1, Body=DATA)["ETag"]}
        done = {"UploadId": upload, "MultipartUpload": {"Parts": [part]}}
        self.refused("BadDigest", self.call, "complete_multipart_upload", "g", ChecksumType="FULL_OBJECT", **done)
        self.assertEqual(self.keys(), ["f"])
        self.call("complete_multipart_upload", "g", ChecksumType="COMPOSITE", **done)
