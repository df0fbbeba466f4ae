# A retry at another gateway paid in full twice

**Who found it.** An independent tester, a model.

**How it showed.** Of 600 files that were each sent to two gateways a few milliseconds apart, some cost their whole price twice.

**The cause.** The retry looked for the saved bytes before the first attempt was recorded, and took its turn afterwards. So it neither shared nor joined.

**The fix.** A write that pays in full has the version that it saw among its `Premises`. If a later one has the same bytes, it is priced again.

**The test** is `a_file_is_priced_again_if_its_bytes_were_saved_meanwhile`, on both databases.

**The cost.** Such a retry takes 0.2 s longer.
