# A second `put` of an edited file got 409

**Who found it.** An independent tester, a model.

**How it showed.** A `put` of a large file was interrupted while the gateway was saving its completion. The file was edited past its first part, and a second `put` failed with `ConditionalRequestConflict`. The name got the bytes from before the edit, until a third run.

**The cause.** The second run took up the first one's upload, which is listed until its completion is saved. An upload is completed only once, so other parts are refused. A little later, the same cause gave `NoSuchUpload`, and an edit in a large part gives `OperationAborted`.

**The fix.** After any of these three answers about an upload that it took up, `put` begins one of its own. That is completed later, and so gets the later version. An upload that ends between the listing of uploads and that of its parts is passed over.
To send the completion again would not have helped, since the upload is gone once the first one is saved.

**The test** is `put_begins_afresh_if_the_upload_that_it_took_up_is_completed_with_other_parts`.

**The cost.** The whole file is sent again, as the third run had to do. That is so even for unchanged bytes, if the other completion is saved while this run lists or sends parts, and both versions are then paid for. Other uploads make the same requests as before.
