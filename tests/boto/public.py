"""Public buckets and CORS, as their owner, a stranger and another tenant see them."""

import http.client
import json
import select
import socket
import subprocess
from urllib.parse import urlsplit

import scopes
from botocore import UNSIGNED
from lab import ENDPOINT, MIB, Lab, at_once, client, send, signed

DENIED = (403, "AccessDenied")
TAG = "s3:ExistingObjectTag/state"
PAGE = "https://viewer.example"
RULE = {"AllowedOrigins": ["https://*.example"], "AllowedMethods": ["GET"], "AllowedHeaders": ["range", "auth*"]}


def setUpModule():
    global NEIGHBOUR
    key = json.loads(scopes.tenant_command("add", "neighbour", "--credits=1000000000").stdout)
    NEIGHBOUR = client((key["access_key_id"], key["secret_access_key"]))


def answer(method, url, headers=None):
    """The status, and the headers."""
    connection = http.client.HTTPConnection(urlsplit(ENDPOINT).netloc, timeout=240)
    connection.request(method, url.removeprefix(ENDPOINT), headers=headers or {})
    response = connection.getresponse()
    connection.close()
    return response.status, response.headers


class Public(scopes.Limited):
    def setUp(self):
        super().setUp()
        self.arn, self.stranger = f"arn:aws:s3:::{self.bucket}", client(signature=UNSIGNED)

    def statement(self, **more):
        return {**scopes.POLICY, "Resource": f"{self.arn}/*", **more}

    def set_policy(self, *statements):
        self.call("put_bucket_policy", Policy=json.dumps({"Version": "2012-10-17", "Statement": statements}))

    def fetch(self, rest):
        return send("GET", f"/{self.bucket}{rest}")

    def test_a_stranger_can_read_and_list_an_open_bucket_and_do_nothing_else(self):
        self.put("f", b"data")
        self.can_only(self.stranger)
        self.call("put_bucket_acl", ACL="public-read")
        self.can_only(self.stranger, "probe", "read")
        self.assertEqual(self.stranger.get_object(Bucket=self.bucket, Key="f", Range="bytes=1-2")["Body"].read(), b"at")
        aws = lambda *words: subprocess.run(["aws", "s3", "--no-sign-request", *words], capture_output=True).stdout
        self.assertEqual(aws("cp", f"s3://{self.bucket}/f", "-"), b"data")
        self.assertIn(b" 4 f\n", aws("ls", f"s3://{self.bucket}"))
        for path in [f"/{self.bucket}/f?receipt", f"/{self.bucket}/f?receipt=sealed", "/", "/absent/f"]:
            self.assertEqual(send("GET", path), DENIED)
        self.assertEqual(send("POST", f"/{self.bucket}?quote", body=b"[]"), DENIED)
        self.assertEqual(self.fetch("/f?response-content-type=text/html"), DENIED)
        self.assertNotIn(b"Owner", self.fetch("")[1] + self.fetch("?list-type=2&fetch-owner=true")[1])
        self.assertEqual(answer("GET", f"/{self.bucket}/f")[1]["Content-Security-Policy"], "sandbox")

        acl = self.call("get_bucket_acl")
        self.assertEqual([grant["Permission"] for grant in acl["Grants"]], ["READ", "FULL_CONTROL"])
        self.call("put_bucket_acl", ACL="private")
        self.assertEqual([self.fetch("/f"), self.fetch("")], [DENIED, DENIED])
        self.call("put_bucket_acl", AccessControlPolicy={"Owner": acl["Owner"], "Grants": acl["Grants"]})
        self.assertEqual(self.fetch("/f"), (200, b"data"))

    def test_what_was_overwritten_or_deleted_stays_private(self):
        old = self.put("f", b"draft")["VersionId"]
        self.put("f", b"final")
        gone = self.put("gone", b"secret")["VersionId"]
        self.call("delete_object", "gone")
        self.call("put_bucket_acl", ACL="public-read")
        for rest in [f"/f?versionId={old}", f"/f?version%49d={old}", f"/gone?versionId={gone}", "?versions"]:
            self.assertEqual(self.fetch(rest), DENIED)
        (deleted, these), (absent, those) = [answer("GET", f"/{self.bucket}/{key}") for key in ["gone", "never"]]
        self.assertEqual((deleted, absent, sorted(these)), (404, 404, sorted(those)))

    def test_a_policy_opens_only_what_it_names(self):
        at_once(lambda key: self.put(key, b"data"), ["open/f", "opened", "one", "one2"])
        self.set_policy(self.statement(Resource=[f"{self.arn}/open/*", f"{self.arn}/one"]))
        self.assertEqual([self.fetch("/open/f"), self.fetch("/one")], [(200, b"data")] * 2)
        for rest in ["/opened", "/one2", "/absent", "", "?prefix=open/"]:
            self.assertEqual(self.fetch(rest), DENIED)
        self.assertEqual(self.fetch("/open/../opened"), (404, "NoSuchKey"))
        self.assertTrue(self.call("get_bucket_policy_status")["PolicyStatus"]["IsPublic"])

        listing = self.statement(Principal={"AWS": ["*"]}, Action=["s3:ListBucket"], Resource=self.arn)
        self.set_policy(listing)
        self.assertEqual(json.loads(self.call("get_bucket_policy")["Policy"])["Statement"], [listing])
        self.assertEqual([self.fetch("")[0], self.fetch("/one")], [200, DENIED])
        self.call("delete_bucket_policy")
        self.assertEqual(self.fetch(""), DENIED)
        self.refused("NoSuchBucketPolicy", self.call, "get_bucket_policy")

    def test_a_policy_can_open_only_the_files_that_have_certain_tags(self):
        tags = {"a": "state=published&by=us", "b": "state=final&by=us", "draft": "state=draft&by=us", "half": "state=final"}
        at_once(lambda key: self.put(key, b"data", Tagging=tags[key]), tags)
        wanted = {TAG: ["published", "final"], "s3:ExistingObjectTag/by": "us"}
        self.set_policy(self.statement(Condition={"StringEquals": wanted}))
        self.assertEqual([self.fetch("/a"), self.fetch("/b")], [(200, b"data")] * 2)
        for rest in ["/draft", "/half", "/absent", "/a?tagging", "/a?acl", ""]:
            self.assertEqual(self.fetch(rest), DENIED)
        self.call("delete_object_tagging", "a")
        self.put("b", b"secret")
        self.assertEqual([self.fetch("/a"), self.fetch("/b")], [DENIED] * 2)

    def test_a_policy_can_open_tags_and_acls_without_the_files_or_the_owner_s_name(self):
        old = self.put("f", b"data", Tagging="run=16")["VersionId"]
        self.put("f", b"data", Tagging="run=17")
        self.set_policy(self.statement(Action=["s3:GetObjectTagging", "s3:GetObjectAcl"]))
        named = {"Bucket": self.bucket, "Key": "f"}
        self.assertEqual(self.stranger.get_object_tagging(**named)["TagSet"], [{"Key": "run", "Value": "17"}])
        self.assertEqual([self.fetch("/f"), self.fetch(f"/f?tagging&versionId={old}")], [DENIED] * 2)
        status, acl = self.fetch("/f?acl")
        self.assertEqual((status, b"lab" in acl), (200, False))

    def test_another_tenant_reads_as_a_stranger_unless_it_has_used_the_name(self):
        at_once(lambda key: self.put(key, b"data"), ["open", "shut"])
        named = {"Bucket": self.bucket, "Key": "open"}
        self.refused("NoSuchBucket", NEIGHBOUR.get_object, **named)
        self.set_policy(self.statement(Resource=f"{self.arn}/open"))
        self.assertEqual(NEIGHBOUR.get_object(**named)["Body"].read(), b"data")
        self.refused("AccessDenied", NEIGHBOUR.get_object, **named | {"Key": "shut"})
        self.refused("404", NEIGHBOUR.head_object, **named)
        for call in [NEIGHBOUR.put_object, NEIGHBOUR.delete_object, NEIGHBOUR.delete_object_tagging]:
            self.refused("NoSuchBucket", call, **named)
        log = map(json.loads, send("GET", "/?access-log=", signed("GET", "/?access-log="))[1].splitlines())
        reads = [it for it in log if it.get("bucket") == self.bucket and it["operation"] == "GetObject"]
        self.assertEqual([(it.get("key_id"), it["status"]) for it in reads], [(None, 200), (None, 403)])
        NEIGHBOUR.create_bucket(Bucket=self.bucket)
        NEIGHBOUR.delete_bucket(Bucket=self.bucket)
        self.refused("NoSuchBucket", NEIGHBOUR.get_object, **named)

    def test_a_policy_that_is_malformed_or_says_more_is_refused_whole(self):
        self.set_policy(self.statement(Resource=f"{self.arn}/open/*"))
        before = self.call("get_bucket_policy")["Policy"]
        for wrong in [
            {"Effect": "Deny"},
            {"Principal": {"AWS": "arn:aws:iam::1:root"}},
            {"Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}},
            *[{"Condition": it} for it in [None, {}, {"StringEquals": {}}, {"StringNotEquals": {TAG: "a"}}]],
            *[{"Condition": {"StringEquals": it}} for it in [{"aws:Referer": "a"}, {TAG: []}, {TAG: "${aws:userid}"}]],
            {"Action": "s3:ListBucket", "Resource": self.arn, "Condition": {"StringEquals": {TAG: "a"}}},
            {"Action": "s3:PutObjectTagging"},
            {"NotResource": f"{self.arn}/secret"},
            *[{"Action": it} for it in ["s3:*", "s3:PutObject", "s3:GetObjectVersion", "s3:ListBucket", [], 7]],
            *[{"Resource": self.arn + it} for it in ["", "*", "2/*", "/", "/*.csv", "/a?", "/${aws:userid}"]],
            *[{"Resource": it} for it in ["*", "arn:aws:s3:::other/*", []]],
            {"Sid": "x" * 30_000},
        ]:
            self.refused("MalformedPolicy", self.set_policy, self.statement(), self.statement(**wrong))
        twice = json.dumps({"Statement": self.statement()}).replace('"Effect"', '"Effect": "Deny", "Effect"')
        two_values = json.dumps({"Statement": self.statement(Condition={"StringEquals": {TAG: "a", "again": "b"}})})
        for text in ["{", "{}", '{"Statement": []}', "[" * 10_000, twice, two_values.replace("again", TAG)]:
            self.refused("MalformedPolicy", self.call, "put_bucket_policy", Policy=text)
        unnamed = [None, "Allow", "*", "s3:GetObject", f"{self.arn}/*"]
        for lists in [[None, None, self.statement()], {"Statement": [unnamed]}]:
            self.refused("MalformedPolicy", self.call, "put_bucket_policy", Policy=json.dumps(lists))
        self.refused("MalformedPolicy", self.set_policy, self.statement(Condition=[{TAG: "a"}]))
        self.refused("NotImplemented", self.call, "put_bucket_acl", ACL="public-read-write")
        self.assertEqual((self.call("get_bucket_policy")["Policy"], self.fetch("/f")), (before, DENIED))

    def test_an_acl_on_a_file_is_accepted_only_if_it_is_true(self):
        self.refused("NotImplemented", self.put, "f", ACL="public-read")
        self.set_policy(self.statement())
        self.put("f", ACL="private")
        self.refused("NotImplemented", self.call, "put_object_acl", "f", ACL="private")
        self.call("put_bucket_acl", ACL="public-read")
        self.put("f", ACL="public-read")
        self.refused("NotImplemented", self.put, "secret", ACL="private")
        self.assertEqual(self.keys(), ["f"])

    def test_making_a_bucket_again_neither_opens_nor_closes_it_and_deleting_it_resets_it(self):
        self.refused("BucketAlreadyOwnedByYou", self.call, "create_bucket", ACL="public-read")
        self.assertEqual(self.fetch(""), DENIED)
        self.call("delete_bucket")
        self.call("create_bucket", ACL="public-read")
        self.call("create_bucket", ACL="private")
        self.assertEqual(self.fetch("")[0], 200)
        self.call("delete_bucket")
        self.call("create_bucket")
        self.put("f", b"secret")
        self.assertEqual(self.fetch("/f"), (404, "NoSuchBucket"))

    def test_a_public_name_is_one_tenant_s_until_its_bucket_is_deleted(self):
        named = {"Bucket": self.bucket}
        NEIGHBOUR.create_bucket(**named)
        NEIGHBOUR.put_object(**named, Key="f", Body=b"theirs")
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(self.fetch("/f"), (404, "NoSuchKey"))
        self.call("put_bucket_acl", ACL="private")
        self.refused("BucketAlreadyExists", NEIGHBOUR.put_bucket_acl, **named, ACL="public-read")
        self.assertEqual(self.fetch("/f"), DENIED)
        self.call("delete_bucket")
        NEIGHBOUR.put_bucket_acl(**named, ACL="public-read")
        self.assertEqual(self.fetch("/f"), (200, b"theirs"))

    def test_of_two_tenants_that_open_one_name_at_once_one_succeeds(self):
        def opens(s3):
            try:
                return bool(s3.put_bucket_acl(Bucket=self.bucket, ACL="public-read"))
            except s3.exceptions.BucketAlreadyExists:
                return False

        NEIGHBOUR.create_bucket(Bucket=self.bucket)
        self.assertEqual(sorted(at_once(opens, [self.s3, NEIGHBOUR])), [False, True])

    def test_changes_that_race_all_take_effect(self):
        cors = lambda: self.call("put_bucket_cors", CORSConfiguration=scopes.CORS)
        acl = lambda: self.call("put_bucket_acl", ACL="public-read")
        at_once(lambda change: change(), [cors, acl, lambda: self.set_policy(self.statement())])
        self.call("get_bucket_policy")
        self.call("get_bucket_cors")
        self.assertEqual(len(self.call("get_bucket_acl")["Grants"]), 2)

    def test_stalled_strangers_hold_up_no_tenant_and_read_nothing_once_it_is_closed(self):
        def ask(key, source):
            address, connection = urlsplit(ENDPOINT), socket.socket()
            self.addCleanup(connection.close)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.bind((f"127.0.0.{source}", 0))
            connection.connect((address.hostname, address.port))
            connection.sendall(f"GET /{self.bucket}/{key} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
            return connection

        def answered(connections, count):
            while len(ready := select.select(connections, [], [], 0)[0]) < count:
                select.select([], [], [], 0.05)
            return ready

        self.put("large", bytes(16 * MIB))
        self.call("put_bucket_acl", ACL="public-read")
        greedy = [ask("large", 2) for _ in range(70)]
        answered(greedy, 16)
        self.assertEqual(self.fetch("/absent"), (404, "NoSuchKey"))
        self.assertEqual(len(answered(greedy, 16)), 16)
        crowd = [ask("large", 3 + index) for index in range(48)]
        answered(crowd, 48)
        waiting = ask("later", 100)
        self.assertEqual((len(self.get("large")), self.keys()), (16 * MIB, ["large"]))

        self.call("put_bucket_acl", ACL="private")
        self.put("later", b"secret")
        self.assertEqual(answered([waiting], 0), [])
        for connection in greedy + crowd:
            connection.close()
        self.assertEqual(waiting.recv(12), b"HTTP/1.1 403")


class Cors(Lab):
    def set_rules(self, *rules, s3=None):
        (s3 or self.s3).put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": rules})

    def preflight(self, url, origin=PAGE, method="GET", headers="Range"):
        asked = {"Access-Control-Request-Method": method, "Access-Control-Request-Headers": headers}
        status, headers = answer("OPTIONS", url, {"Origin": origin, **asked})
        return status, headers["Access-Control-Allow-Origin"]

    def test_a_preflight_passes_only_what_a_rule_allows(self):
        url, rule = f"/{self.bucket}/f", {**RULE, "ID": "viewer", "ExposeHeaders": ["ETag"], "MaxAgeSeconds": 60}
        self.call("put_bucket_acl", ACL="public-read")
        self.assertEqual(self.preflight(url), (403, None))
        self.set_rules(rule)
        self.assertEqual(self.call("get_bucket_cors")["CORSRules"], [rule])
        self.assertEqual(self.preflight(url), (200, PAGE))
        for wrong in [{"origin": f"{PAGE}.evil"}, {"method": "PUT"}, {"headers": "range, x-other"}]:
            self.assertEqual(self.preflight(url, **wrong), (403, None))
        self.assertEqual(send("OPTIONS", url, {"Origin": PAGE}), (400, "InvalidRequest"))
        status, headers = answer("GET", url, {"Origin": PAGE})
        self.assertEqual((status, headers["Access-Control-Expose-Headers"]), (404, "ETag"))
        self.assertIn("Origin", answer("GET", url)[1]["Vary"])
        self.call("delete_bucket_cors")
        self.assertEqual(self.preflight(url), (403, None))
        self.refused("NoSuchCORSConfiguration", self.call, "get_bucket_cors")

    def test_rules_grant_no_access_and_a_namesake_s_rules_do_not_apply(self):
        path, other = f"/{self.bucket}/f", "https://other.test"
        self.put("f")
        self.set_rules(RULE)
        self.assertEqual(send("GET", path, {"Origin": PAGE}), DENIED)
        NEIGHBOUR.create_bucket(Bucket=self.bucket, ACL="public-read")
        self.set_rules({**RULE, "AllowedOrigins": [other]}, s3=NEIGHBOUR)
        url = self.s3.generate_presigned_url("get_object", {"Bucket": self.bucket, "Key": "f"})
        self.assertEqual(self.preflight(url)[0], 200)
        self.assertEqual([self.preflight(path)[0], self.preflight(path, other)[0]], [403, 200])
        self.assertEqual(self.preflight(path, headers="authorization")[0], 200)
        for origin, allowed in [(PAGE, PAGE), (other, None)]:
            for target, signature in [(path, signed("GET", path)), (url, {})]:
                status, headers = answer("GET", target, signature | {"Origin": origin})
                self.assertEqual((status, headers["Access-Control-Allow-Origin"]), (200, allowed))

    def test_a_stranger_s_preflight_does_not_tell_a_private_bucket_from_none(self):
        def seen(bucket):
            path = f"/{bucket}/f"
            forged = self.s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "f"}) + "0"
            unsigned = answer("GET", path, {"Origin": PAGE})[1]["Access-Control-Allow-Origin"]
            return [self.preflight(path), self.preflight(path, headers="authorization"), self.preflight(forged), unsigned]

        self.set_rules(RULE)
        self.assertEqual(seen(self.bucket), seen("absent"))
        self.call("put_bucket_acl", ACL="public-read")
        self.call("put_bucket_acl", ACL="private")
        self.assertEqual(seen(self.bucket), seen("absent"))

    def test_malformed_rules_change_nothing(self):
        self.set_rules(RULE)
        for wrong in [
            {"AllowedMethods": ["PATCH"]},
            *[{"AllowedOrigins": [it]} for it in ["*.*", "", "https://a.example/", "a b", "x" * 20_000]],
            {"AllowedHeaders": ["a**"]},
            {"ExposeHeaders": ["a: b"]},
            {"MaxAgeSeconds": -1},
        ]:
            self.refused("InvalidRequest", self.set_rules, RULE, {**RULE, **wrong})
        self.refused("InvalidRequest", self.set_rules, *[RULE] * 101)
        self.refused("MalformedXML", self.set_rules, {**RULE, "AllowedOrigins": []})
        path = f"/{self.bucket}?cors="
        self.assertEqual(send("PUT", path, signed("PUT", path), b"<CORSConfiguration>"), (400, "MalformedXML"))
        self.assertEqual(self.call("get_bucket_cors")["CORSRules"], [RULE])
