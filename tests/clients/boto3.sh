python3 - <<'PYTHON'
import os
from pathlib import Path
from urllib.request import Request, urlopen

import boto3

s3 = boto3.client("s3")
bucket, large = os.environ["BUCKET"], Path("in/large").read_bytes()
named = {"Bucket": bucket, "Key": "large"}
s3.create_bucket(Bucket=bucket)
s3.upload_file("in/large", bucket, "large")
assert s3.get_object(**named, Range="bytes=60000-199999")["Body"].read() == large[60000:200000]
assert urlopen(s3.generate_presigned_url("get_object", named)).read() == large
# The kind of URL that boto3 makes by default signs the content type.
url = s3.generate_presigned_url("put_object", {**named, "ContentType": "text/plain"})
urlopen(Request(url, b"changed", {"Content-Type": "text/plain"}, method="PUT"))
assert s3.get_object(**named)["Body"].read() == b"changed"

first = s3.list_object_versions(Bucket=bucket)["Versions"][-1]["VersionId"]
s3.copy({**named, "VersionId": first}, bucket, "large")
s3.download_file(bucket, "large", "out")
PYTHON
same in/large out
