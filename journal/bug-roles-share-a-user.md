# The roles on one machine ran as one user

A review by a model found it. `lanternvault@.service` ran every role as `lanternvault`, who owned all of `/etc/lanternvault`. Whoever took over a node's process could therefore read the keys of a verifier or a gateway on the same machine. The unit's instance was the role, so it could not run a second node either.

| option | why not |
|---|---|
| Keep one user, and hide the other roles' files with `InaccessiblePaths` | A key's path is the operator's choice, and processes of one user can reach each other's files through `/proc` |
| Keep the unit's name, with `User=lanternvault-%i` | The restart that upgrades a node would leave it unable to read its disks |
| A user for each role, in one folder | Each role writes beside its key and its genesis, so each could replace or plant the others' files |
| Have the package move the files | It cannot know that the roles are stopped, nor what else uses their paths |

**The fix.** Each role has a unit, a user and folders of its own. The node's unit is a template, whose instance names its settings. An upgrade of the `.deb` would remove the old unit, and a node would then not come back after a reboot. So the package first copies that unit to `/etc/systemd/system`, and the operator moves the roles later, by [the guide](../docs/operations/deploy.md#giving-each-role-its-own-user).

**`CPUWeight`** on the node's unit alone would have done nothing: systemd puts a template's instances in a slice of their own, and a weight counts only among siblings. So the roles share a top-level slice, which outweighs other services and logins.

**The tests** are `each_role_runs_as_a_user_of_its_own` and `a_role_on_an_older_package_s_unit_stays_enabled_through_the_upgrade`. The machines on which we worked do not run systemd, so the units have passed `systemd-analyze verify` but have not been started.
