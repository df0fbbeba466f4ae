# A rebuild believed f+1 verifiers about where a piece might be

**Who found it.** An independent review of f3a18aa suspected it, and we confirmed it.

**How it showed.** It was found by reading: a rebuild could take a saved file for no file, and report no error.

**The cause.** A liar and an honest verifier that is a few seconds behind are f+1. Their list could lack the newest sector, and their account of a sector its last segments. An entry whose piece is found nowhere is taken never to have been saved.

**The fix.** The search asks 2f+1 verifiers for both. Their answer is no older than any certificate.

**The test** is `a_liar_and_a_verifier_that_is_behind_cannot_hide_the_sector_of_a_piece`.

**The cost.** Reading back waits for 2f+1 verifiers a little earlier. It needed them already for its certificates.
