# A sector's roots could not be learnt if only its ninth holder had one

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** A repair, an audit and a sealed receipt all need a sector's data roots. If no holder has the whole list and the ledger does not give it, the reader combines the holders' partial lists.
A sector can have more than eight holders, counting replaced copies. The later ones were never asked, so the reader failed although the holders together had every root.

**The cause.** Any list may be a lie, so the reader tried every subset of them. To bound that work it asked only eight.

**The fix.** It asks every holder, and searches only where the lists disagree, trying the larger side first. Honest lists never disagree, so they cost one try however many there are.

**The test** is `every_holder_is_heard_however_many_there_are_and_although_some_lie` in the client's `reader/roots.rs`. It fails without the fix.

**The cost.** One more call for each further holder. The search stops after 16,384 tries. That is enough for any 14 lists, but among more than that, many liars together could still make it fail until the ledger answers.
Only repairs, audits and sealed receipts need these roots, and each of them needs the ledger anyway.
