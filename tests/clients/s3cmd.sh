host=${AWS_ENDPOINT_URL#*://}
case $AWS_ENDPOINT_URL in https:*) tls=--ca-certs=$SSL_CERT_FILE ;; *) tls=--no-ssl ;; esac
s3cmd() { command s3cmd --config=/dev/null --host="$host" --host-bucket="$host" "$tls" "$@"; }

s3cmd mb "s3://$BUCKET"
s3cmd ls | grep "s3://$BUCKET"
s3cmd sync in/ "s3://$BUCKET/run/"
test -z "$(s3cmd sync in/ "s3://$BUCKET/run/")"
s3cmd info "s3://$BUCKET/run/large" | grep "$(md5sum < in/large | cut -c-32)"
s3cmd cp --recursive "s3://$BUCKET/run/" "s3://$BUCKET/copy/"
s3cmd mv --recursive "s3://$BUCKET/copy/" "s3://$BUCKET/moved/"
s3cmd modify --mime-type=text/csv "s3://$BUCKET/moved/small"
s3cmd info "s3://$BUCKET/moved/small" | grep text/csv
s3cmd sync "s3://$BUCKET/moved/" out/
same in out
s3cmd rb --recursive "s3://$BUCKET"
