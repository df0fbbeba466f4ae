# eval "$(lanternvault settings restic)"
# Then: restic -r 's3:{endpoint}/backups' backup run-17
# A lock costs two receipts, so give --no-lock to restore, ls and snapshots.
# Pruning frees no credit, and pays again for what it repacks.
# 16 packs of 64 MiB are in flight at once, which takes 1.1 GiB in TMPDIR.
restic() {
    command restic --pack-size 64 -o s3.connections=16 -o s3.bucket-lookup=path "$@"
}
