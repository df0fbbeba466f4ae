export RCLONE_CONFIG_LANTERNVAULT_TYPE=s3 RCLONE_CONFIG_LANTERNVAULT_PROVIDER=Other
export RCLONE_CONFIG_LANTERNVAULT_ENV_AUTH=true RCLONE_CONFIG_LANTERNVAULT_ENDPOINT=$AWS_ENDPOINT_URL
# Some releases of rclone stop at this variable.
unset AWS_CA_BUNDLE
remote=lanternvault:$BUCKET/run

rclone sync in "$remote" --s3-upload-cutoff 1M
rclone check in "$remote"
rclone sync in "$remote" --verbose 2>&1 | grep "nothing to transfer"
rclone copy "$remote" out
same in out
rclone cat "$remote/large" --offset 65000 --count 1000 | cmp - <(middle in/large)
fetch "$(rclone link "$remote/large" --expire 1h)" | cmp - in/large

# One file is overwritten, one deleted and one moved. The folder comes back as it was. Versions are
# timed to the second.
before=$(date --utc +%FT%TZ)
until [ "$(date --utc +%FT%TZ)" != "$before" ]; do sleep 0.1; done
echo changed > out/large
rm out/small
mv out/empty out/moved
rclone sync out "$remote" --track-renames
rclone check out "$remote" --download
rclone check in "$remote" && exit 1
test "$(rclone lsf "$remote" --s3-versions | grep -c -e large -e small)" = 3
rclone copy "$remote" restored --s3-version-at "$before"
same in restored

rclone delete "lanternvault:$BUCKET"
rclone rmdir "lanternvault:$BUCKET"
