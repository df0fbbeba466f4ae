# `get` destroyed edits that were saved nowhere

**Found by** an independent tester, a model. A lab edited its copy of a file that a colleague had overwritten, and ran `get` into its folder. `get` replaced the edits, and exited 0. A restore from receipts did the same with no colleague.

**The cause.** The guard was the wrong way round. It spared a file only if it had the bytes of the lab's receipt, and that is the one copy that can be fetched again.

**The fix.** `Goal` in `lab/src/goal.rs` decides for all three forms of `get`. A version that the lab has not accepted replaces no file. A file that the user did not name is replaced only if one of the lab's receipts for that name is for its bytes. The file's stamp is taken before it is judged, and again just before the rename, since a download can take hours.

| option | why not, or why |
|---|---|
| Refuse only when the gateway shows a change | It mends the reported case, and a plain `get` still undoes a day's work |
| Tell edits from damage by their time | `cp -p` and `mv` keep old times |
| Move the old file aside | It litters the folder, and the next `put` saves and pays for the litter |
| Refuse even a path that the user named | `get RECEIPT out` in a loop would break, and `cp` has taught everyone what naming a destination means |
| **Refuse unless a receipt covers it, or the user named it** | Chosen |

**Tests.** `get_leaves_edits_that_are_saved_nowhere` and `get_leaves_a_file_that_is_written_during_its_download`.

**The cost.** Restoring over damaged files, or refreshing a mirror whose receipts were not kept, now needs `--accept-changes`. A file that is to be replaced is read once more for each earlier version of its size. A write in the microseconds between the last look and the rename is still lost, as is one that an editor makes later through a descriptor of the old file.

**What a second tester saw.** The first refusal advised `--accept-changes` without saying that the file had unsaved edits, so that check now comes first. It also noted that an earlier version counts as saved even after its term has ended. That stays: the lab itself has replaced those bytes, and a restore cannot know the ledger's time.
