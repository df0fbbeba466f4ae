mv settings vault.py
unset AWS_ENDPOINT_URL

python3 - <<'PYTHON'
import os
from pathlib import Path
from urllib.request import Request, urlopen

from vault import s3, transfer

bucket, large = os.environ["BUCKET"], Path("in/large").read_bytes()
named = {"Bucket": bucket, "Key": "large"}
s3.create_bucket(Bucket=bucket)
s3.upload_file("in/large", bucket, "large", Config=transfer)
assert s3.get_object(**named, Range="bytes=60000-199999")["Body"].read() == large[60000:200000]
assert urlopen(s3.generate_presigned_url("get_object", named)).read() == large
urlopen(Request(s3.generate_presigned_url("put_object", named), b"changed", method="PUT"))
assert s3.get_object(**named)["Body"].read() == b"changed"

first = s3.list_object_versions(Bucket=bucket)["Versions"][-1]["VersionId"]
s3.copy({**named, "VersionId": first}, bucket, "large", Config=transfer)
s3.download_file(bucket, "large", "out", Config=transfer)
PYTHON
same in/large out
