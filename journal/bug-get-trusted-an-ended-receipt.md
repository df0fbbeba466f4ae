# `get` replaced the last copy of a version that had ended

**Who found it.** A model, by reading. The test reproduced it.

**How it showed.** `get` of a folder replaced a local file with a later version, although the term of the version on the disk was over.

**The cause.** `get` took any receipt for the file's bytes as a way to bring them back. But a receipt stays valid after its term has ended or its replicas are lost.

**The fix.** The verifiers must also show that the version is kept, as they must before `put` skips a file.

**The tests** are `get_leaves_a_file_whose_only_receipt_has_ended` and `get_replaces_a_file_that_an_earlier_receipt_can_bring_back`.

**The cost.** Each file that is replaced takes a question to the verifiers. If they cannot answer, or only `--network-key` is given, `get` reads the whole old version back instead. Our first fix left every such file, which an independent tester, a model, showed to break a restore with no verifiers. An SSE-C file cannot be read back through a gateway, so it then needs `--accept-changes`.

## The other direction

The same reading found that `put` of an unchanged local file replaces a newer version from another machine. It does, and we left it so. `put` makes the name have the local bytes, as `cp` does, and the released guides give it as the way to undo an overwrite that was not meant. The other version is kept until its term ends, and that machine's `audit` fails meanwhile. The guide now says so.
