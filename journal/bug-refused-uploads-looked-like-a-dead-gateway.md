# Behind nginx, one lab's refused uploads gave every lab 502

**Who found it.** An independent tester, a model.

**How it showed.** A lab with no credit sent files of 4 MiB, and nginx soon had no live upstream.

**The cause.** The gateway answered and closed with the body unread, so the kernel reset the connection while nginx was sending.

**The fix.** After its answer and its half of the close, the gateway discards what arrives for up to 5 s. Reading the body before answering would have made each refusal as slow as an upload.

**The test** is `a_request_costs_little_before_its_signature_is_checked`.

**The cost.** A refused connection keeps its place for up to 5 s more.
