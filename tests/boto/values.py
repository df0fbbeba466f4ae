"""Ordinary values that S3 takes, and that must mean the same here."""

import time
from datetime import timedelta
from email.utils import formatdate
from urllib.parse import unquote_plus

from answers import DATA, Bare
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from lab import ENDPOINT, KEY, at_once, client, crc32, md5, send


class Names(Bare):
    def test_a_copy_s_source_is_decoded_as_a_form_is(self) -> None:
        sources = {"a+b": "a b", "a%20b": "a b", "a%2Bb": "a+b", "ü": "ü", "a%3FversionId%3D1": "a?versionId=1"}
        at_once(lambda key: self.put(key, key.encode()), set(sources.values()))
        upload = self.call("create_multipart_upload", "copy")["UploadId"]
        for spelled, key in sources.items():
            for query in ["", f"?partNumber=1&uploadId={upload}"]:
                copy = self.ask("PUT", f"/copy{query}", {"x-amz-copy-source": f"/{self.bucket}/{spelled}"})
                self.assertIn(md5(key.encode()).encode(), copy.body, spelled)

    def test_a_plus_in_a_path_never_names_another_file_than_the_one_that_was_signed_for(self) -> None:
        at_once(lambda key: self.put(key, key.encode()), ["a b", "a+b"])
        self.assertEqual(self.ask("GET", "/a+b").body, b"a+b")
        for method, operation in [("GET", "get_object"), ("DELETE", "delete_object")]:
            url = self.s3.generate_presigned_url(operation, {"Bucket": self.bucket, "Key": "a b"})
            self.assertEqual(send(method, url.replace("a%20b", "a+b")), (403, "SignatureDoesNotMatch"))
        self.assertEqual(self.keys(), ["a b", "a+b"])

    def test_deleting_a_bucket_destroys_no_version_and_revives_no_file(self) -> None:
        version = self.put("f", DATA)["VersionId"]
        self.call("delete_object", "f")
        self.call("delete_bucket")
        self.call("create_bucket")
        self.assertEqual((self.keys(), self.ask("GET", f"/f?versionId={version}").body), ([], DATA))

    def test_a_document_may_give_any_character_as_a_reference(self) -> None:
        at_once(self.put, ["🧬\x01", "&#129516;", "f"])
        tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>&#x1F9EC;&#60;</Value></Tag></TagSet></Tagging>"
        self.assertEqual(self.ask("PUT", "/f?tagging=", body=tags).status, 200)
        self.assertEqual(self.call("get_object_tagging", "f")["TagSet"], [{"Key": "a", "Value": "🧬<"}])
        for key, left in [("&amp;#129516;", ["f", "🧬\x01"]), ("&#129516;&#1;", ["f"])]:
            self.ask("POST", "?delete=", body=f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode())
            self.assertEqual(self.keys(), left)

    def test_a_batch_s_answer_can_be_parsed_whatever_its_keys(self) -> None:
        self.put("a\x01")
        done = self.call("delete_objects", Delete={"Objects": [{"Key": "a\x01"}, {"Key": "\x02", "VersionId": "1"}]})
        self.assertEqual((len(done["Deleted"]), len(done["Errors"]), self.keys()), (1, 1, []))

    def test_a_listing_s_prefix_is_right_for_a_client_that_decodes_it(self) -> None:
        for query in ["", "list-type=2&", "versions=&", "uploads=&"]:
            listing = self.ask("GET", f"?{query}encoding-type=url&prefix=a%2Bb%20%2541%01")
            prefixes = [unquote_plus(it.text or "") for it in listing.inside() if it.tag == "Prefix"]
            self.assertEqual(prefixes, ["a+b %41\x01"], query)


class Values(Bare):
    def setUp(self) -> None:
        super().setUp()
        self.put("f", DATA)

    def test_a_file_keeps_any_text_in_its_headers(self) -> None:
        kept = {
            "Expires": "0",
            "Content-Disposition": 'attachment; filename="größe.csv"',
            "x-amz-meta-note": "=?what?=",
            "x-amz-website-redirect-location": "/other",
        }
        for method, path in [("PUT", "/g"), ("POST", "/g?uploads=")]:
            self.assertEqual(self.ask(method, path, kept).status, 200)
        headers = self.ask("HEAD", "/g").headers
        self.assertEqual({name: headers[name].encode("latin-1").decode() for name in kept}, kept)
        self.call("copy_object", "copy", CopySource=f"{self.bucket}/g")
        self.assertEqual(set(kept) - set(self.ask("HEAD", "/copy").headers), {"x-amz-website-redirect-location"})

    def test_a_range_that_cannot_be_read_gets_the_whole_file(self) -> None:
        for span in ["bytes=0-1,4-5", "bytes=5-2", "bytes=-", "lines=1-2", "1-2"]:
            self.assertEqual(self.ask("GET", "/f", {"Range": span})[::2], (200, DATA), span)
        for span in ["bytes=7-18446744073709551615", "Bytes=7 - 9"]:
            self.assertEqual(self.ask("GET", "/f", {"Range": span})[::2], (206, DATA[7:]), span)
        self.put("empty")
        self.assertEqual(self.ask("GET", "/empty", {"Range": "bytes=-8"})[::2], (200, b""))

    def test_a_date_may_have_any_usual_form(self) -> None:
        saved = self.call("head_object", "f")["LastModified"]
        for form in ["%a, %d %b %Y %T +0000", "%a, %d %b %Y %T UTC", "%A, %d-%b-%y %T GMT", "%a %b %e %T %Y", "%FT%TZ"]:
            then, before = saved.strftime(form), (saved - timedelta(seconds=1)).strftime(form)
            self.assertEqual([self.ask("GET", "/f", {"If-Modified-Since": it}).status for it in [then, before]], [304, 200], form)
            self.assertEqual([self.ask("GET", "/f", {"If-Unmodified-Since": it}).status for it in [then, before]], [200, 412], form)
        self.assertEqual(self.ask("GET", "/f", {"If-Modified-Since": "0", "If-None-Match": ""})[::2], (200, DATA))
        self.assertEqual(self.ask("GET", "/f", {"If-Unmodified-Since": "0"}).status, 400)

    def test_a_request_may_be_dated_by_its_date_header(self) -> None:
        self.assertEqual(self.ask("GET", "/f", {"Date": formatdate(time.time())})[::2], (200, DATA))

    def test_what_changes_nothing_is_taken(self) -> None:
        source = {"x-amz-copy-source": f"{self.bucket}/f"}
        for method, path, headers in [
            ("PUT", "/g", {**source, "x-amz-object-annotation-directive": "EXCLUDE"}),
            ("PUT", "/f", {**source, "x-amz-storage-class": "STANDARD"}),
            ("PUT", "/g?x-trace=1", {"x-amz-storage-class": "", "x-amz-acl": ""}),
            ("PUT", "", {"x-amz-bucket-namespace": "global"}),
            ("POST", "/g?uploads=", {"Content-MD5": "1B2M2Y8AsgTpgAmY7PhCfg=="}),
            ("GET", "/f?_=1", {"x-amz-acl": "public-read", "x-amz-meta-a": "b", "If-None-Match": "a.b"}),
            ("GET", "?list-type=2&metadata=true&max-keys=&fetch-owner=True&encoding-type=", {}),
        ]:
            self.assertEqual(self.ask(method, path, headers).status, 200, (path, headers))
        for path in ["/f?versionid=1", "?list-type=2&marker=f"]:
            self.assertEqual(self.ask("GET", path).status, 501, path)
        self.refused("InvalidArgument", self.call, "list_object_versions", VersionIdMarker="1f")
        self.refused("InvalidArgument", self.call, "list_multipart_uploads", KeyMarker="g", UploadIdMarker="no")
        self.refused("InvalidArgument", self.call, "get_object_attributes", "f", ObjectAttributes=["Colour"])

    def test_documents_may_be_written_as_other_sdks_write_them(self) -> None:
        upload = self.call("create_multipart_upload", "g")["UploadId"]
        self.call("upload_part", "g", UploadId=upload, PartNumber=1, Body=DATA, ChecksumAlgorithm="CRC32")
        part = f"<Part><PartNumber>1</PartNumber><ETag>&#34;{md5(DATA)}&#34;</ETag></Part>"
        listed = f"<CompletedMultipartUpload>{part}</CompletedMultipartUpload>".encode()
        for claimed, status in [(b"other", 400), (DATA, 200)]:
            done = self.ask("POST", f"/g?uploadId={upload}", {"x-amz-checksum-crc32": crc32(claimed)}, listed)
            self.assertEqual(done.status, status)
        quiet = b"<Delete><Quiet>True</Quiet><Object><Key>f</Key></Object></Delete>"
        self.assertEqual((self.ask("POST", "?delete=", body=quiet).order(), self.keys()), ("", ["g"]))

    def test_an_expected_owner_is_checked_and_tells_a_stranger_nothing(self) -> None:
        source = {"CopySource": f"{self.bucket}/f"}
        self.call("copy_object", "g", ExpectedBucketOwner="lab", ExpectedSourceBucketOwner="lab", **source)
        self.refused("AccessDenied", self.call, "copy_object", "h", ExpectedSourceBucketOwner="another", **source)
        self.call("put_bucket_acl", ACL="public-read")
        for owner in ["lab", "another"]:
            self.assertEqual(self.ask("GET", "/f", {"x-amz-expected-bucket-owner": owner}, sign=False).status, 501)

    def test_a_presigned_url_may_carry_a_file_s_headers_but_none_can_be_added(self) -> None:
        hoisted = {"x-amz-meta-run": "7", "x-amz-tagging": "a=b", "Content-Type": "text/csv"}
        request = AWSRequest("PUT", f"{ENDPOINT}/{self.bucket}/g", params=hoisted)
        S3SigV4QueryAuth(Credentials(*KEY), "s3", "us-east-1").add_auth(request)
        wanted = {"Bucket": self.bucket, "Key": "g", "Metadata": {"run": "7"}, "Tagging": "a=b", "ContentType": "text/csv"}
        for url in [request.url, client(signature="s3").generate_presigned_url("put_object", wanted)]:
            self.assertEqual(send("PUT", url, body=DATA)[0], 200)
            got = self.call("get_object", "g")
            self.assertEqual((got["Metadata"], got["TagCount"], got["ContentType"]), ({"run": "7"}, 1, "text/csv"))
            self.assertEqual(send("PUT", f"{url}&x-amz-copy-source={self.bucket}%2Ff")[0], 403)
            self.assertEqual(send("PUT", url, {"x-amz-meta-run": "8"})[0], 403)
