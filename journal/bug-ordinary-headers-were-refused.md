# 95 keys of metadata, and an accented download name, were refused

**Who found it.** An independent tester, a model.

**How it showed.** boto3 got an error for a put with 95 short keys of metadata, and for a read that asked for the name `données.csv`.

**The cause.** `hyper` takes 100 headers by default. And the name went through a conversion that takes only ASCII.

**The fix.** The gateway and our client take 1,024 headers, which is more than fit in a file's 8 KiB. Values from a query become headers as bytes, also for a presigned URL's metadata.

**The test** is `many_keys_of_metadata_and_an_accented_download_name_are_taken`.

**The cost.** `hyper` now keeps its table of headers on the heap. That was not measured. Python's own `http.client` still reads at most 100 headers of an answer, here as on S3.
