# Testing a lab's commands against a stand-in

**The problem.** About a hundred tests started four verifiers and three or more nodes only to check a command's own logic, such as which files `get` replaces. The logic was also in the binary, beside every server role.

The logic is now the crate `lab`, and `the_commands_of_a_lab_import_no_server` keeps servers out of it. For the tests there were three options.

| option | cost |
|---|---|
| Call the library in the test's process | The commands read the environment and write to standard output, so every assertion would have to be rewritten |
| A mock gateway | It would be a second implementation of versions, receipts and keys, and the tests would check that |
| **The real command and a real gateway process, over `tools/standin`** | Two processes for each test. The stand-in had to learn to tell a file's custody, and to keep a lease for each key |

`rig::stand_in` returns the same type as a devnet does, so a ported test changes only the line that starts it. Most of them now take between 0.4 and 3 s. Tests that halt, kill or wait for verifiers or nodes keep a real network, as do those that pay on the ledger. On a stand-in the rig's lists of nodes and verifiers are empty, so such a test would harm nothing and must not be ported.

**A wrong guess.** We tried a stand-in whose ticks stand still. No gateway became ready, since one that starts waits for the next tick.

**Planted bugs.** For each module we planted one bug, and ran one test on the stand-in and on a real network. Each failed on the same line in both. The others in a module were not tried with a bug of their own.

| module | the bug |
|---|---|
| `local_files` | `get` replaces a file that is saved nowhere |
| `folders` | `put` ignores `--exclude` |
| `put_edges` | An upload does not spare a file that has SSE-C |
| `own_receipts` | No file is ever missed |
| `nightly_jobs` | A failed audit leaves the earlier report |
| `labs` | A quote counts files that are saved already |
| `own_copies` | `put --wait-sealed` overlooks a new file |
| `encryption` | `put` goes on when it cannot get a receipt |
| `audit` | A newer version is not compared with the lab's own |
| `from_receipts` | A restore overlooks a damaged later receipt |
| `keyless` | An audit forgets a computed hash |
| `issued_keys` | The first check of a key's folder is left out |
| `s3` | A signed request's parameters and headers are not checked |
