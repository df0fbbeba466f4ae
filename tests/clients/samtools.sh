export HTS_S3_HOST=${AWS_ENDPOINT_URL#*://} HTS_S3_ADDRESS_STYLE=path
bam=s3+${AWS_ENDPOINT_URL%%:*}://$BUCKET/reads.bam
# When it writes it trusts only the system's roots, so it is shown ours in their place.
samtools() {
    unshare --map-root-user --mount sh -c \
        'mount --bind "$SSL_CERT_FILE" /etc/ssl/certs/ca-certificates.crt && exec samtools "$@"' - "$@"
}
reads() {
    printf '@SQ\tSN:c1\tLN:99\n'
    printf '%s\t0\tc1\t%s\t60\t4M\t*\t0\t0\tACGT\tIIII\n' "$1-a" 1 "$1-b" 50
}

# It exits with 0 even if it gives up an upload, so the second file must be seen to replace the first.
aws s3 mb "s3://$BUCKET"
for name in old new; do
    reads $name | samtools view --bam --output "$bam" -
    test "$(samtools view "$bam" | cut -f1 | xargs)" = "$name-a $name-b"
done
samtools index "$bam"
test "$(samtools view "$bam" c1:40-60 | cut -f1)" = new-b
