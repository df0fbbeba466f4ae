# The commands of docs/guides/privacy.md, "Keeping the keys from the gateway".
# Some releases of rclone stop at this variable.
unset AWS_CA_BUNDLE
PASSPHRASE="correct horse battery staple"
echo "a plain secret" > in/patients

rclone config create lanternvault s3 provider=Other env_auth=true endpoint="$AWS_ENDPOINT_URL"
rclone config create vault crypt remote="lanternvault:$BUCKET" password="$PASSPHRASE" --obscure
rclone copy in vault:run-17
rclone cryptcheck in vault:run-17
rclone copy vault:run-17 out
same in out

# What the gateway can read has neither the names nor the contents.
"$LANTERNVAULT" get "s3://$BUCKET" ciphertext
test "$(find ciphertext -type f | wc -l)" = 5
find ciphertext | grep -e patients -e run-17 && exit 1
grep --recursive "a plain secret" ciphertext && exit 1

# The passphrase alone opens what was fetched, and no other does.
rclone config create rescued crypt remote="$PWD/ciphertext" password="$PASSPHRASE" --obscure
rclone copy rescued:run-17 rescued
same in rescued
rclone config create guessed crypt remote="$PWD/ciphertext" password=another --obscure
test -z "$(rclone cat guessed:)"
