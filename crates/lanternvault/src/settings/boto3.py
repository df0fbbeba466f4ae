# lanternvault settings boto3 > vault.py
# Then: from vault import s3, transfer; s3.upload_file("a.dat", "survey", "a.dat", Config=transfer)
# Each call that writes waits for a receipt, so save many files from as many threads, up to 256.
import boto3
from boto3.s3.transfer import TransferConfig
from botocore.config import Config

s3 = boto3.client(
    "s3",
    endpoint_url="{endpoint}",
    region_name="us-east-1",
    config=Config(
        read_timeout=900,
        tcp_keepalive=True,
        max_pool_connections=256,
        retries={"mode": "legacy", "max_attempts": 10},
        signature_version="s3v4",
        s3={"addressing_style": "path"},
    ),
)
transfer = TransferConfig(multipart_threshold=64 << 20, multipart_chunksize=64 << 20)
