# A public file that could not be looked up was said not to exist

**Who found it.** An independent tester.

**How it showed.** In read-only mode, another tenant's signed GET of a public file got 404 `NoSuchBucket`. Some readers take that for an absent chunk. In the same mode, `put` said that it "already had" a file, on the word of a catalogue that may be stale.

**The cause.** A failure to look up a public name counted as "not public", so the request went on to the signer's own bucket of that name. `put` distrusted only an incomplete catalogue.

**The fix.** The failure is now the answer. `put` skips no file that a read-only gateway lists, and so fails there.

**The test.** `emergency::read_only_mode_neither_denies_a_public_file_nor_lets_put_skip_one`.

**The cost.** While public names cannot be looked up, a GET in a bucket that the tenant has never had gets 503 in place of 404.
