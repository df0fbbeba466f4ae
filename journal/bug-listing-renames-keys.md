# Listings renamed keys with a carriage return

**Who found it.** An independent review of f3a18aa found it, and the record does not say who found the case of the other control characters.

**How it showed.** rclone saved macOS's `Icon\r`, and could then neither fetch nor delete it, since the listing gave `Icon\n`.

**Cause.** `s3s` writes a carriage return as it is, and an XML parser must read that as a line feed. Clients that ask for URL-encoded keys never saw it.

**Fix.** Every XML answer has its carriage returns written as `&#13;`. That covers all four listings, folders, markers and the outcome of a batch delete.
XML cannot carry most other control characters at all, so the answers of a multipart upload leave out such a key, which they only repeat. A listing of one needs `encoding-type=url`, as in S3.

**Test.** `test_a_listing_that_is_not_url_encoded_keeps_carriage_returns` in `tests/boto/objects.py`, which fails without the fix.

**Cost.** One more pass over each XML answer.

**Other control characters** went out as raw bytes, and are now written as references too, as S3 writes them (`test_a_listing_that_is_not_url_encoded_has_references_for_control_characters`, which fails without that).
A strict XML 1.0 parser fails on either form, so it gets an error and never another name. We do not refuse such a listing, because rclone and the JavaScript SDK both get the exact keys from it, and would get none from a refusal.
