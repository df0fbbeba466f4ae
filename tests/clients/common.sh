# What each client's script starts with. `tests/network/stock_clients.rs` runs them in a folder that
# has `in` to save. A client is told only the endpoint and the keys. $BUCKET does not exist yet.
set -euxo pipefail
same() { diff --recursive --brief "$1" "$2"; }
fetch() { python3 -c 'import sys, urllib.request as u; sys.stdout.buffer.write(u.urlopen(sys.argv[1]).read())' "$1"; }
# 1,000 bytes that cross a segment's end.
middle() { dd if="$1" bs=1000 skip=65 count=1 status=none; }
