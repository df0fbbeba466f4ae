# eval "$(lanternvault settings s3fs)"
# Then: s3fs survey /mnt/survey
# Closing a new file waits for a receipt, and renaming one for two. Mount to read; save with rclone.
s3fs() {
    AWSACCESSKEYID=$AWS_ACCESS_KEY_ID AWSSECRETACCESSKEY=$AWS_SECRET_ACCESS_KEY command s3fs "$@" \
        -o 'url={endpoint}' -o use_path_request_style -o readwrite_timeout=900 -o multipart_size=64
}
