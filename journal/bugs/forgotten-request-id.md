# A repetition with a forgotten request id revived a row or lifted a denial

Found by a review of the manual, and reproduced by an independent test (models).

**Symptom.** After 262,144 other calls, which one client sent in 45 to 76 s, a repeated upsert revived a deleted row. After 1,000 other commands and
11 minutes, a repeated `allow` lifted a newer denial.

**Cause.** Ids were kept by count, and a forgotten id looked new.

**Fix.** [Ids are kept for 15 minutes at any rate](../request-id-retention.md), and a generated id that may have been forgotten is refused. An id that
the caller chose has no known age, so it still counts as new once it is forgotten.

**Tests.** `RequestHistoryTest`, and `test_command_with_an_expired_generated_id_is_refused_once_ids_are_evicted` in `tests/test_write_outcomes.py`.
