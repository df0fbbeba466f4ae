aws s3 mb "s3://$BUCKET"
aws s3 sync in "s3://$BUCKET/run"
test -z "$(aws s3 sync in "s3://$BUCKET/run")"
aws s3 sync "s3://$BUCKET/run" out
same in out
aws s3api get-object --bucket "$BUCKET" --key run/large --range bytes=65000-65999 range
middle in/large | cmp - range
fetch "$(aws s3 presign "s3://$BUCKET/run/large")" | cmp - in/large

# One file is overwritten and one deleted. Both come back.
echo changed > out/large
rm out/small
aws s3 sync --delete out "s3://$BUCKET/run"
test "$(aws s3 ls "s3://$BUCKET/run/" | grep -c -e ' 8 large' -e small)" = 1
for key in run/large run/small; do
    version=$(aws s3api list-object-versions --bucket "$BUCKET" --prefix $key \
        --query 'Versions[-1].VersionId' --output text)
    aws s3api copy-object --bucket "$BUCKET" --key $key --copy-source "$BUCKET/$key?versionId=$version"
done
aws s3 cp --recursive "s3://$BUCKET/run" restored
same in restored
aws s3 rb --force "s3://$BUCKET"
