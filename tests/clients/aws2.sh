# It is installed under another name, since the other tests run version 1.
aws() { aws2 "$@"; }
aws --version | grep ^aws-cli/2
export AWS_PAGER=

# Copies within the store, of a file that goes in one request and of one that goes in parts.
head -c 8500000 /dev/urandom > in/parts
aws s3 mb "s3://$BUCKET"
aws s3 sync in "s3://$BUCKET/first" --metadata run=17
aws s3 sync "s3://$BUCKET/first" "s3://$BUCKET/second"
aws s3 mv --recursive "s3://$BUCKET/second" "s3://$BUCKET/third"
aws s3 sync "s3://$BUCKET/third" moved
same in moved
fetch "$(aws s3 presign "s3://$BUCKET/third/large")" | cmp - in/large
test "$(aws s3api head-object --bucket "$BUCKET" --key third/parts --query Metadata.run --output text)" = 17
