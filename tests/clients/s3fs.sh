export AWSACCESSKEYID=$AWS_ACCESS_KEY_ID AWSSECRETACCESSKEY=$AWS_SECRET_ACCESS_KEY
aws s3 mb "s3://$BUCKET"
mkdir mount
trap 'fusermount -u -z mount' EXIT
mounted() {
    s3fs "$BUCKET" mount -o "url=$AWS_ENDPOINT_URL" -o use_path_request_style
    mountpoint mount
}

mounted
cp --recursive in mount/run
echo first > mount/log
echo second >> mount/log
chmod 640 mount/log
mv mount/log mount/moved
cp in/small mount/gone
rm mount/gone

# A new mount remembers nothing.
fusermount -u mount
mounted
middle mount/run/large | cmp - <(middle in/large)
same in mount/run
test "$(ls mount | xargs) $(xargs < mount/moved) $(stat -c %a mount/moved)" = "moved run first second 640"
aws s3 cp "s3://$BUCKET/run/large" - | cmp - in/large
