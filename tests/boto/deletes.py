"""Every condition on a delete is honoured or refused."""

from datetime import timedelta

from lab import Lab, at_once, md5, send, signed


class Deletes(Lab):
    def describe(self, key):
        head = self.call("head_object", key)
        return {"ETag": head["ETag"], "Size": head["ContentLength"], "LastModifiedTime": head["LastModified"]}

    def test_a_batch_deletes_only_the_files_that_meet_every_condition(self):
        keys = ["etag", "right", "size", "time", "version"]
        versions = at_once(lambda key: self.put(key, b"data")["VersionId"], keys)
        objects = {key: {"Key": key, **self.describe(key)} for key in keys}
        objects["etag"]["ETag"] = md5(b"other")
        objects["size"]["Size"] = 5
        objects["time"]["LastModifiedTime"] -= timedelta(seconds=1)
        objects["version"]["VersionId"] = versions[-1]
        done = self.call("delete_objects", Delete={"Objects": [*objects.values(), {"Key": "absent", "Size": 1}]})
        self.assertEqual([item["Key"] for item in done["Deleted"]], ["right", "absent"])
        keys.remove("right")
        self.assertEqual({e["Key"]: e["Code"] for e in done["Errors"]}, dict.fromkeys(keys, "PreconditionFailed") | {"version": "AccessDenied"})
        self.assertEqual(self.keys(), keys)

    def test_a_single_delete_honours_size_and_time(self):
        self.put("f", b"data")
        time = self.describe("f")["LastModifiedTime"]
        for wrong in [{"IfMatchSize": 5}, {"IfMatchLastModifiedTime": time + timedelta(seconds=1)}]:
            self.refused("PreconditionFailed", self.call, "delete_object", "f", **wrong)
        self.call("delete_object", "f", IfMatchSize=4, IfMatchLastModifiedTime=time)
        self.assertEqual(self.keys(), [])

    def test_a_delete_that_names_a_version_is_refused_since_it_would_not_destroy_it(self):
        old, new = [self.put("f", body)["VersionId"] for body in [b"old", b"new"]]
        for version in [old, new, "null"]:
            self.refused("AccessDenied", self.call, "delete_object", "f", VersionId=version)
            batch = {"Objects": [{"Key": "f", "VersionId": version}], "Quiet": True}
            done = self.call("delete_objects", Delete=batch, BypassGovernanceRetention=True)
            self.assertEqual([error["Code"] for error in done["Errors"]], ["AccessDenied"])
        self.assertEqual(self.get("f"), b"new")
        marker = self.call("delete_object", "f")["VersionId"]
        for version in [new, marker]:
            self.refused("AccessDenied", self.call, "delete_object", "f", VersionId=version)
        self.assertEqual((self.keys(), self.get("f", VersionId=new)), ([], b"new"))

    def test_any_other_condition_is_refused(self):
        self.put("f", b"data")
        upload = self.call("create_multipart_upload", "f")["UploadId"]
        date, batch = "Sat, 01 Jan 2000 00:00:00 GMT", "<Delete><Object><Key>f</Key></Object></Delete>"
        for method, path, headers, body in [
            ("DELETE", "/f", {"If-None-Match": "*"}, ""),
            ("DELETE", "/f", {"If-Unmodified-Since": date}, ""),
            ("DELETE", "/f?x-amz-if-match-size=5", {}, ""),
            ("DELETE", f"/f?uploadId={upload}", {"x-amz-if-match-initiated-time": date}, ""),
            ("DELETE", f"/f?uploadId={upload}", {"If-Match": '"other"'}, ""),
            ("DELETE", "", {"If-Match": '"other"'}, ""),
            ("POST", "?delete", {"If-Match": '"other"'}, batch),
        ]:
            path = f"/{self.bucket}{path}"
            self.assertEqual(send(method, path, signed(method, path, headers), body), (501, "NotImplemented"), path)
        self.assertEqual(self.keys(), ["f"])

    def test_times_alone_put_a_key_s_files_and_deletions_in_order(self):
        made = []
        for _ in range(8):
            made += [self.put("f")["VersionId"], self.call("delete_object", "f")["VersionId"]]
        listing = self.call("list_object_versions")
        listed = {it["VersionId"]: it["LastModified"] for it in listing["Versions"] + listing["DeleteMarkers"]}
        times = [listed[version] for version in made]
        self.assertEqual(times, sorted(set(times)))

    def test_a_deletion_s_time_stays_when_its_key_is_written_again(self):
        times = lambda: [it["LastModified"] for it in self.call("list_object_versions")["DeleteMarkers"]]
        self.put("f")
        self.call("delete_object", "f")
        before = times()
        self.put("f")
        self.assertEqual(times(), before)
