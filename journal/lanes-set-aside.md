# Lanes are built, and set aside until they are whole

A receipt still takes two rounds of consensus. Lanes replace those with two rounds of the verifiers' shares. They save and read files on real processes, and pass their model check and simulations.
But a rebuild could revive a deleted file, lanes never close if more than f verifiers lose their journals, and neither the whole suite nor an independent check has run on them.

Keeping both write paths behind a switch would have doubled the rules that the ledger must get right. So lanes are in the history and not in the tree. `git revert 128d275b` brings them back, with their own journal pages, which list what remains.
