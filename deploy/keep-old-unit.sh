#!/bin/sh
# The .deb runs this before it is unpacked. Packages up to release 0.2.1 had one unit for every role,
# which the upgrade removes. A role that uses it would then not start again, so this hands the unit to
# the operator, who moves each role to its own when it suits them.
set -eu
unit=lanternvault@.service own=/etc/systemd/system root=${DPKG_ROOT:-}
[ -f "$root/usr/lib/systemd/system/$unit" ] || exit 0
[ -e "$root$own/$unit" ] || install -D -m 644 "$root/usr/lib/systemd/system/$unit" "$root$own/$unit"
for link in "$root$own"/*.wants/lanternvault@*.service; do
    [ ! -L "$link" ] || ln -sf "$own/$unit" "$link"
done
echo "Kept $own/$unit, which runs every role as one user: see Upgrades in docs/operations/deploy.md."
