# eval "$(lanternvault settings rclone)"
# Then: rclone sync run-17 lanternvault:survey/run-17
export RCLONE_CONFIG_LANTERNVAULT_TYPE=s3
export RCLONE_CONFIG_LANTERNVAULT_PROVIDER=Other
export RCLONE_CONFIG_LANTERNVAULT_ENV_AUTH=true
export RCLONE_CONFIG_LANTERNVAULT_ENDPOINT='{endpoint}'
export RCLONE_CONFIG_LANTERNVAULT_LIST_URL_ENCODE=true
# These apply to every remote. 256 large files at once take up to 2.3 GiB of memory.
export RCLONE_TRANSFERS=256 RCLONE_CHECKERS=256 RCLONE_TIMEOUT=15m RCLONE_BUFFER_SIZE=1M
export RCLONE_S3_CHUNK_SIZE=8M RCLONE_S3_UPLOAD_CONCURRENCY=1
