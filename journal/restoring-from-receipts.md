# Restoring a folder from its receipts

**The problem.** The emergency guide ran `get` on every `*.receipt` with `find`. That brought back deleted files and overwritten versions, and each name ended in a version number. A script that saved, overwrote and deleted files and then followed the guide showed it.

| option | why not, or why |
|---|---|
| a better shell recipe | It would have to repeat the rules for marks, and a name that is too long or special is filed under its hash, so a path does not give the name |
| a manifest beside the receipts | A second record that can disagree with the first, and that stored folders lack |
| **`get` and `renew` read the folder** | The same code that `audit` uses decides what the last version is |

Names come from the receipts, which are verified, and go through the same check as a gateway's names. The path that the lab gives decides only how much of each name is dropped. A copy under another name keeps whole keys.

Three cases had no obvious answer:

- **The last receipt is damaged.** Restoring the version before it would put old bytes under the right name, so that file is left out, and the command fails.
- **An `rm` never finished.** Only the gateway could say what happened. The file is restored with a warning, since that can be undone.
- **A name is both a file and a folder.** At first whichever was written first won, so one file could keep out a whole folder. The folder now wins, also through a gateway.

## Time

One run of the debug build on four cores of a busy machine, which also ran the three nodes. Files of 1,000 bytes, a test profile with a cheap seal, and the gateway killed.

| files | with verifiers | its CPU | verifiers killed too | its CPU |
|---|---|---|---|---|
| 5 | 0.03 s | 0.02 s | 3.03 s | 0.03 s |
| 500 | 0.31 s | 0.45 s | 3.28 s | 0.39 s |
| 4,000 | 3.39 s | 3.41 s | 5.25 s | 3.26 s |

CPU is about 0.85 ms a file at both larger sizes, so nothing grows faster than the work. The folder is read once, and one reader serves every file, so the 3 s wait for the ledger is paid once. The old recipe paid it for each file.

The tests are in `from_receipts`.
