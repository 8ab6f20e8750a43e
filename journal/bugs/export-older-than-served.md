# An export that was older than the served one was published

**Found by** an independent test.

**Symptom.** Day 2's export was served at revision R. A build of day 1's file with `--as-of-revision R` lost 30 inserts and undid 10 deletes.

**Cause.** The check compared only the writes after the served export's revision, because the source may undo earlier ones.

**Fix.** While the later writes give fewer than 256 rows of evidence, a second comparison extends to the start of the log. A write that
the served version lacks too is no evidence, and counts toward the rate at which the source undoes writes.

**Cost.** An index with few writes needs up to two more samples of lookups for each publication. A source that undoes its last writes on a
later day needs `--allow-stale-export` on that day.

**Tests.** `test_export_that_is_older_than_the_served_one_is_refused`, `test_writes_that_the_served_export_lacks_refuse_no_later_export`.
