# One badly signed request took 500 MB

**Who found it.** An independent tester, a model.

**How it showed.** A request listed a header of 31 kB 15,500 times in `SignedHeaders`.

**The cause.** `s3s` copies the value for each mention, before it compares the signature.

**The fix.** `guard::check_bounds` refuses a repeated name, in a header or a URL. It comes before all other work, so it also covers a gateway that checks signatures only to log its refusals.

**The test** is `a_request_costs_little_before_its_signature_is_checked`.

**The cost** is nothing that a client sees, since SigV4 lists each name once.
