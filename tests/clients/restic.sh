export RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/$BUCKET RESTIC_PASSWORD=password

restic init
cp --recursive in work
echo dropped > work/dropped
restic backup work
rm work/dropped
restic backup work
restic forget --keep-last 1 --prune
restic check --read-data
restic restore latest --target out --no-lock
same in out/work
test -z "$(restic list locks --no-lock --quiet)"
