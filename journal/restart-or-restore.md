# Telling a restart from a restore

**The problem.** Verifiers that [might have been rolled back](bug-fork-while-most-nodes-were-away.md) waited for two thirds of the nodes, and [for one node of each open lane](bug-late-witness-of-a-lane.md). Every start might have been a rollback, so a defence against a rare disaster halted the network after ordinary crashes.

**The wrong guess.** We had argued that the two cases look alike, since every disk and every message is the same. That left out the machine's memory, which gateways were already using.

**The design.** Before each answer a verifier notes its watermark and the count of its journal's writes in `/dev/shm`. A run whose disk matches the note exactly has lost nothing that any witness could show.

| choice | why |
|---|---|
| The match is exact, and not "at least as far" | A verifier may move to another machine, and come back as a snapshot from the middle of its time there |
| The watermark is noted before and after it is written | A crash in between must match either value, and nothing else |
| The note lists the lanes that are still in doubt | Otherwise a restore followed by a restart would end the doubt unchecked |
| A run that does not match leaves the note alone until it answers | Bringing back the latest folders then needs no wait |
| The note is named after the key, and not the folder | A run on a copy must outdate the original |
| The nodes in reach are still asked | The note knows nothing of a run on another machine. A mark that is ahead erases it |
| `verifier resume --not-restored` calls the running process | A flag in a file could be restored too, and one in `/dev/shm` may not be visible to a service in a container |

| rejected | why |
|---|---|
| Let the note expire | A crash at night would need an operator in the morning |
| Have the devnet delete the notes | Nothing runs when its folder is removed. Each note names its key file, and any verifier that starts deletes those whose file is gone |

**A second wrong guess.** We took the note to be in no backup. But tar, restic and borg take `/dev/shm` with the rest of `/` unless they are told not to. An independent tester, a model, restored a site with its notes while five of eight nodes were away. The ledger forked, and a receipted file was lost.
A note now names the boot, its file's device and inode, and the second in which it was written. It vouches only if the file's ctime is within one of that second. The kernel sets a ctime at every change and no call can choose it, so a restore in place on the same boot fails too, unless it comes within about two seconds of the write that was backed up or the clock is set back to it.

| rejected | why |
|---|---|
| Only the boot and the inode | `cp` and `rsync --inplace` write into the file that is there |
| A new file for each write | It needs no clock, but each write would lock a folder that the whole machine shares |
| The kernel's keyring | Containers commonly forbid its calls |

The price is that a `chown` of the note, or a crash just after a write that was held up for over a second, counts as a reboot.

**A third.** At first a note that was ahead of the disk only made the command refuse, because on the way back from a fork the note is the fork's, and would stop the true ledger. The same tester restored the verifiers and six of eight nodes on one boot. Each verifier logged that its disk was older, and then signed a fork.
The note's height now counts like a witness's, and the way back from a fork deletes the notes along with the other marks. It counts only if the key file's path is the same, since a copied devnet shares its keys with the original.
A note that shows only an older `lanes.sqlite` is still overwritten at the first answer. Its lanes stay in doubt, but after another restart the command is no longer refused.

**The upgrade.** The first start after release 0.2.1 has no note, and that release's nodes cannot say whether they have all of a lane. We first took them all for incomplete, so one node that was down kept its lanes from closing after any upgrade. Asking the others again after their own upgrade was tried and did not help, since a node vouches only for sectors from after that.
So such a node's mark counts as it did in 0.2.1. Until it is upgraded, a node that has lost its disk and since got a new mark is believed wrongly.

**A snapshot with memory.** A verifier that is resumed so goes on with the same run, and used to ignore that run's marks when it looked for lost votes in lanes. Comparing counts would miss a verifier that has made as many other writes since. So it gives up its journal for any mark of its run that is not among the 4,096 which it remembers, unless the mark is older than those.

**The cost.** Each block takes two writes to memory, and each write of the journal one. That has not been timed.

**What remains.** A reboot clears the note, so verifiers that all lose power still wait for nodes or for their operators. An old copy on a machine that a verifier has left is vouched for until that machine reboots. If 2f+1 such copies are started with no witness in reach, they fork.
