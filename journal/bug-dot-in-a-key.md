# A key with `/./` in it has no receipt for the lab

**Open. Found by** an independent tester, a model. The gateway saves such a key, but the URL library of our own client folds the dot away, so the client refuses the name.

**Test.** `a_key_with_a_dot_between_slashes_has_a_receipt`, which is expected to fail.
