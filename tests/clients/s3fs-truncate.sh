# $BUCKET exists here, and has `file`. The command `truncate` would open it, so Python makes the call.
mkdir mount
trap 'fusermount -u -z mount' EXIT
s3fs "$BUCKET" mount -o "url=$AWS_ENDPOINT_URL" -o use_path_request_style
mountpoint mount
python3 -c 'import os; os.truncate("mount/file", 100)'
