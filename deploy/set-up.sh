#!/bin/sh
# Makes the users that the units run as, and their folders. The .deb runs this when it is installed.
# It restarts nothing, since a network's roles must be upgraded in order.
set -eu
for role in node verifier gateway decoder; do
    user=lanternvault-$role
    getent passwd "$user" >/dev/null || useradd --system --user-group --shell /usr/sbin/nologin "$user"
    for folder in "/etc/$user" "/var/lib/$user"; do
        [ -d "$folder" ] || install -d -o "$user" -g "$user" -m 700 "$folder"
    done
done
[ ! -d /run/systemd/system ] || systemctl daemon-reload
