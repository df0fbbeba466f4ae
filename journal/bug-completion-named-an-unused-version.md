# A repeated completion named a version that did not exist

**Who found it.** An independent tester found it in 463e931.

**How it showed.** A tenant that waits for seals sent 20 identical CompleteMultipartUpload calls, 40 ms apart. One version was saved, but 4 to 8 of the 200s had another `x-amz-version-id`, and a GET of that version gave `NoSuchVersion`.

**The cause.** A completion that has to wait sends its status and version id early. A repeat that was being priced when the first attempt landed took a new serial, and gave leave to answer early with it. It then found the saved version, but only the first leave counted.

**The fix.** A later leave replaces an earlier one. And if a status has already gone out with one version and the call then ends with another, the body is an error and the connection is broken, so that the client asks again. That holds for copies too.

**The test** is `an_early_status_names_the_version_that_was_saved_or_ends_in_an_error`, in the gateway's `s3/src/early.rs`.

**The cost.** Such a client rarely needs one more attempt.
