# The roles on one machine run as one user

**This bug is open.** A review by a model found it. `lanternvault@.service` runs every role as `lanternvault`, who owns all of `/etc/lanternvault`. Whoever takes over a node's process can therefore read the keys of a verifier or a gateway on the same machine.

It needs a second hole, and two roles on one machine. We have not run the units under systemd to show it.

**The fix left to try** is a user for each role. Existing keys and disks must then change owner during an upgrade, and a unit that cannot read its disks stops a node, so it must be tested under systemd. The machines on which we worked do not run it, so we have not made that attempt.

The manual of release 0.2.0 also has operators make every key and disk as `lanternvault`, in one folder. A user for each role could not read those, so their scripts would stop working.
Hiding the other roles' files with `InaccessiblePaths` would keep the one user. But a key's path is the operator's choice, and processes of one user can reach each other's files through `/proc`.

**The test** is `each_role_runs_as_a_user_of_its_own`, which reads the unit and is expected to fail.
