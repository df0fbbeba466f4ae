export MC_CONFIG_DIR=$PWD/mc MC_UPDATE=off
export MC_HOST_lab=${AWS_ENDPOINT_URL/:\/\//://$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY@}
remote=lab/$BUCKET/run

mc mb "lab/$BUCKET"
mc mirror in "$remote"
mc cp --recursive "$remote/" "lab/$BUCKET/copy/"
mc mirror "lab/$BUCKET/copy" out
same in out
fetch "$(mc share download --json "$remote/large" | python3 -c 'import json; print(json.loads(input())["share"])')" | cmp - in/large

# With --preserve it keeps modes and times, and tags too when it copies to another store.
touch --date @1000000000 in/small
chmod 750 in/small
mc mirror --preserve in "lab/$BUCKET/kept"
mc mirror --preserve "lab/$BUCKET/kept" preserved
same in preserved
mc tag set "lab/$BUCKET/kept/small" 'site=a%20b%2Bc&run=17'
export MC_HOST_other=$MC_HOST_lab
mc cp --preserve "lab/$BUCKET/kept/small" "other/$BUCKET/far"
mc mv --preserve "lab/$BUCKET/kept/small" "lab/$BUCKET/near"
for copy in far near; do
    mc tag list --json "lab/$BUCKET/$copy" | grep --fixed-strings '{"run":"17","site":"a b+c"}'
    mc mv --preserve "lab/$BUCKET/$copy" "$copy"
    test "$(stat --format '%a %Y' "$copy")" = "750 1000000000"
done

# Under another name, it still notices that its uploads are denied.
ln --symbolic "$(command -v mc)" renamed
(
    eval "$("$LANTERNVAULT" access-key issue "s3://$BUCKET" --read-only --for=1d | grep AWS_)"
    export MC_HOST_lab=${AWS_ENDPOINT_URL/:\/\//://$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY@}
    ./renamed ls "$remote"
    if ./renamed mirror in "lab/$BUCKET/denied"; then exit 1; fi
)

# One file is deleted and saved again, and one is deleted for good. Then all are deleted, and the
# folder comes back as it was before that.
mc rm "$remote/large" "$remote/small"
mc cp in/large "$remote/large"
rm in/small
before=$(date --utc +%FT%T.%NZ)
mc rm --recursive --force "$remote"
mc cp --recursive --rewind "$before" "$remote/" restored/
same in restored
mc rm --recursive --force --versions "$remote" && exit 1
mc rm --recursive --force "lab/$BUCKET"
