export RCLONE_CONFIG_LANTERNVAULT_TYPE=s3 RCLONE_CONFIG_LANTERNVAULT_PROVIDER=Other
export RCLONE_CONFIG_LANTERNVAULT_ENV_AUTH=true RCLONE_CONFIG_LANTERNVAULT_ENDPOINT=$AWS_ENDPOINT_URL
export AWSACCESSKEYID=$AWS_ACCESS_KEY_ID AWSSECRETACCESSKEY=$AWS_SECRET_ACCESS_KEY
# Some releases of rclone stop at this variable.
unset AWS_CA_BUNDLE
touch --date @1000000000.25 in/small
chmod 750 in/small
has() { test "$(stat --format "$1" "$2")" = "$3"; }

"$LANTERNVAULT" put in/small "s3://$BUCKET/ours"
rclone copyto "lanternvault:$BUCKET/ours" copied
has %.2Y copied 1000000000.25
rclone copyto --metadata "lanternvault:$BUCKET/ours" with-mode
has %a with-mode 750
rclone copyto --metadata in/small "lanternvault:$BUCKET/rclone"

mkdir mount
trap 'fusermount -u -z mount' EXIT
s3fs "$BUCKET" mount -o "url=$AWS_ENDPOINT_URL" -o use_path_request_style
has "%a %Y" mount/ours "750 1000000000"
cp --preserve=mode,timestamps in/small mount/s3fs
mkdir mount/hollow
ln --symbolic /etc/passwd mount/link
fusermount -u mount
trap - EXIT
rclone lsjson --metadata "lanternvault:$BUCKET/s3fs" | grep '"mode":"33256"'
# As `put` saved it up to release 0.2.0.
AWS_CA_BUNDLE=$SSL_CERT_FILE aws s3api put-object --bucket "$BUCKET" --key old --body in/small \
    --metadata mode=33256,mtime=1000000000.250000000
rclone copyto --metadata "lanternvault:$BUCKET/old" from-decimal
has %a from-decimal 750

"$LANTERNVAULT" get "s3://$BUCKET" out 2> warnings
has "%a %.2Y" out/rclone "750 1000000000.25"
has "%a %Y" out/s3fs "750 1000000000"
has %F out/link "regular file"
grep "link was a symbolic link" warnings
grep "hollow/, an empty folder" warnings

"$LANTERNVAULT" rm -r "s3://$BUCKET"
test -z "$(rclone lsf "lanternvault:$BUCKET")"
