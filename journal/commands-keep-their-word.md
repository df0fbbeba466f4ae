# Standard output, dry runs, and settings that commands ignored

An independent tester, a model, found that `get NAME -` made a file called `-`, and that [`put` ignored the lab's key](customer-keys.md#put-with-a-key). We looked for the rest of each kind.

## Standard output

What is written to a pipe cannot be taken back. Fetching to a temporary file first would need room for the whole file, and would put the plaintext of an SSE-C file on a disk. So `get` holds back each piece until it has passed its check, and the last until the whole has. That takes memory for one piece.
A pipe's reader acts at once, so a version that the lab has not accepted is refused, where a fetch to a new file only warns.

The type of an argument says whether it takes `-`. The parser refuses it for every plain path, so a new command cannot repeat the bug.

## Dry runs

Only the gateway knows whether a key may write. We could have copied its rules into the command, which would drift, or sent an upload with a wrong checksum, which would save a file if that check ever failed. Instead a dry run sends a part of an upload that cannot exist. It is judged as a write and can change nothing. The cost is one line in the access log.

## Settings

| command | what it ignored | now |
|---|---|---|
| `put` | `--exclude`, for a file that was named by itself | It fails |
| `rm` | A genesis that it could not read, and `--tenant` or `--receipts` with no network. It deleted with no check of the tenant | It deletes nothing |
| `receipt` | `--tenant` | It checks the receipt's tenant |

The commands do not read `AWS_CA_BUNDLE`. The manual names `SSL_CERT_FILE`, and a lab that has set both for different tools would be cut off.
