export S3_ENDPOINT_URL=$AWS_ENDPOINT_URL
echo control > 'in/CD4 cells.csv'
echo treated > 'in/CD4+cells.csv'

s5cmd mb "s3://$BUCKET"
s5cmd sync in/ "s3://$BUCKET/run/"
s5cmd cp "s3://$BUCKET/run/*" "s3://$BUCKET/copy/"
s5cmd cp "s3://$BUCKET/copy/*" out/
same in out

s5cmd mv "s3://$BUCKET/run/CD4 cells.csv" "s3://$BUCKET/moved.csv"
test "$(s5cmd cat "s3://$BUCKET/moved.csv")" = control
test "$(s5cmd cat "s3://$BUCKET/run/CD4+cells.csv")" = treated
s5cmd rm "s3://$BUCKET/*"
s5cmd rb "s3://$BUCKET"
