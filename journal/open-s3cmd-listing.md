# s3cmd gets a listing that lacks files

**Open. Found by** an independent tester, a model. s3cmd sends no `User-Agent`, which `s3/src/quirks.rs` takes for our own command. So it gets the partial listing, deletes its copy and exits 0. Our older command signs in the query, which would tell them apart.

There is no fix or test yet.
