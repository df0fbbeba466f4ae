# AWS CLI 2 exited 0 for a copy that was refused after its early 200

**Who found it.** An independent tester, a model.

**The cause.** The gateway breaks the connection after such an error, so that clients notice. Version 2.36 trips over that exception in its own handler, and drops the failure.

**The fix.** That client, known by its `User-Agent`, gets a body that ends properly, with a whole error. We first left off the end tag, and another tester showed that the CLI's CRT transfer client then takes it for a success. The others keep the break, since some look for no error in a 200.

**The test** is `version_2_of_the_aws_cli_notices_a_copy_that_fails_late`.

**The cost.** None. The client still exits 0 when it times out by itself, which no answer can mend: a write that may yet be saved must not be refused.
