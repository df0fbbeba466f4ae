# Keeping hidden files hidden

**The problem.** A deletion is an entry with a term of its own, and anyone may renew the sector of the file that it hides. Once the deletion's
sector had ended, a rebuilt catalogue showed the file again. The review named deletions, but overwrites have the same hole, and it needs no renewal:
a deletion can land in an older open sector than its file did.

| option | flaw |
|---|---|
| a rebuild ignores entries past their first term | hides every file that was renewed and never deleted |
| renewing writes a new entry, through the gateway | a receipt's holder could no longer renew without it, and neighbours in the sector would go unlisted |
| the gateway renews the hiding entry's sectors | whole sectors at its own expense, at a stranger's word. One renewed sector of 10,000 overwritten files could cost it 10,000 |
| **save a deletion again, shortly before the hiding entry ends** | a gateway must run at some time in that last quarter of a term |

The catalogue lists the keys that have hidden versions, by when the newest version ends. When one comes due, the gateway looks whether any
hidden file still exists. It does not ask for how long, since a renewal could come a moment later. So a file that was deleted soon after it was saved
costs one more entry of about a hundred bytes, and then leaves the list.

A deletion is saved again as it was, and recording it changes nothing. An overwrite cannot be, for its pieces end too. Under it goes a deletion whose serial is one less,
which hides everything older and not the file itself. Serials now rise by two to leave that room.

`a_renewed_file_stays_hidden_after_the_term_of_what_hid_it` lists both files again when the chore is taken out.

**Buckets** had the same hole, since the catalogue kept only a bucket's latest entry. Its entries are now versions of the empty key, which no listing shows, and the same chore hides them.
One that was deleted under an earlier release is not covered until a rebuild.

Looking for the same in files found one race. The chore asked whether anything was hidden, and took the key off its list in a later write. An older write that was recorded in between
was left unhidden. Both are now one write, which needs no ledger, because [ended versions leave the catalogue](the-end-of-a-term.md).
