# An old catalogue denied an acknowledged upload while it caught up

**Found by** an independent tester, a model.

**How it showed.** A lone gateway's catalogue was put back to a copy from just before an upload began. Until the gateway had caught up, and so throughout a halt, it answered `NoSuchUpload` for that upload and left it out of listings.

**The cause.** The witness in memory notes only entries, and an unfinished upload has none. So the copy passed for intact and answered at once, but the notes in the folder `uploads` were taken in only after catching up.

**The fix.** A gateway that answers early takes in those notes first thing, and questions about uploads get 503 until it has. That is safe because such a catalogue has every acknowledged completion and abort. Gateways on a shared catalogue do the same when they start in a halt.

Refusing those questions until the gateway had caught up was rejected, since parts could then not be sent in a halt.

**The test** is `a_catalogue_that_passes_for_intact_has_a_later_upload_before_it_has_caught_up`.

**The cost.** Such a start reads the notes twice, which delays its first write by that long. Reads of files do not wait.
