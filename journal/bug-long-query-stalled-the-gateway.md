# A stranger's long query stalled the gateway

**Who found it.** An independent tester, a model.

**How it showed.** URLs of 60 kB with no key took seconds of a runtime thread each, and a few dozen stopped all uploads. One CORS preflight took 5.3 s.

**The cause.** The check of signed headers parsed the whole query again for each header. CORS made lower-case copies of each header and each pattern, for every pair.

**The fix.** That check builds two sets once. A pattern now reads no more text than its own length. A request may have 1,024 parameters, and the preflight of an unsigned one may name 64 headers. The bounds alone would not have been enough, since one long parameter did the same harm.

**The test** is `a_request_costs_little_before_its_signature_is_checked`.

**The cost.** Requests beyond those bounds get 400. No stock client comes near them.
