# Four smaller holes in access

**Who found it.** An independent review of f3a18aa found the gap in the access log, and [the third review](third-review.md#left-open-the-worst-first), also independent, found the other three.

These were found by reading.

| hole | fix | test |
|---|---|---|
| The older kind of presigned URL could be good for 100 years | It is refused while its end is more than a week and 15 minutes away | `test_an_older_url_lasts_no_longer_than_a_week` in `tests/boto/overreach.py` |
| `s3s` compares that kind's signature in variable time | `s3/src/older.rs` checks it first, in constant time, so `s3s` sees only right ones | The same case shows that a forged one is refused. No test measures the time |
| Signed requests that the guard refused, or that `s3s` could not route, were missing from the access log | Their signatures are checked, and they are logged and then refused | `test_a_signed_request_is_logged_whatever_it_is_refused_for` in `tests/boto/access_log.py` |
| The dashboard's unit ran as the user who owns every key | It has its own user and its own copy of the genesis | `the_dashboard_does_not_run_as_the_user_who_owns_the_keys`. The unit was checked with `systemd-analyze`, and not started |

The two boto3 cases fail without their fixes.

**Cost.** A link of the older kind that was made to last for months stops working until its last week. The older form does not say when it was made, so it cannot be refused for good. An operator must add the dashboard's user, as the unit's first lines say.
