# `put` spent a lab's credit on several files, and saved none

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** With credit for one of two large files, `put` of both was charged for parts of each, and finished neither.

**Cause.** Each file was compared with the whole balance before it began, and they then shared it. That check also ignored the credit that is kept for renewals, and an upload that was taken up had none.

**Fix.** If the credit may not cover all the files, one in parts goes alone, after a check against what can be spent then. An upload that is taken up is checked for its missing parts.

**Test.** `own_copies::credit_for_one_of_two_large_files_buys_that_one`.

**Cost.** One more quote, and less overlap while credit is short. Another command of the same tenant can still spend the credit meanwhile, but [the gateway now charges only for a completed upload](bug-refused-upload-charged.md).
