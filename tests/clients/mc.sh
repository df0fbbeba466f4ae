export MC_CONFIG_DIR=$PWD/mc MC_UPDATE=off
export MC_HOST_lab=${AWS_ENDPOINT_URL/:\/\//://$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY@}
remote=lab/$BUCKET/run

mc mb "lab/$BUCKET"
mc mirror in "$remote"
mc cp --recursive "$remote/" "lab/$BUCKET/copy/"
mc mirror "lab/$BUCKET/copy" out
same in out
fetch "$(mc share download --json "$remote/large" | python3 -c 'import json; print(json.loads(input())["share"])')" | cmp - in/large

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
