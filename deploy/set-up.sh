#!/bin/sh
# Makes the user that the units run as, and its folders. The .deb runs this when it is installed.
# It restarts nothing, since a network's roles must be upgraded in order.
set -eu
getent passwd lanternvault >/dev/null || useradd --system --shell /usr/sbin/nologin lanternvault
for folder in /etc/lanternvault /var/lib/lanternvault; do
    [ -d "$folder" ] || install -d -o lanternvault -m 700 "$folder"
done
[ ! -d /run/systemd/system ] || systemctl daemon-reload
