# Requests that a gateway refused while it could not serve were not in the access log

**Who found it.** An independent check of the promises.

**How it showed.** In a run with restarts, 1,817 of 4,556 signed requests had no line in the access log. All had got a 503 because the gateway was catching up. No data was read or changed by them.

**The cause.** A gateway refused such requests before it checked their signatures, and so never learned in whose log they belonged. It did the same while it was stopping, while it could not reach the verifiers, and for writes in read-only mode.

**The fix.** It now checks the signature of each such request, and logs it. That needs only the tenants file, so it works while the catalogue is out of reach too.

**The test.** `access::the_access_log_has_the_requests_that_a_gateway_refused_while_it_could_not_serve`.

**The cost.** Each such refusal takes a signature check and a line in the log.
