# A backup from before the trimming of its log was not served

**Found by** a randomized test of the first `adopt-store` against a model of the rows (written by a model).

**How it showed.** The command succeeded, but the backup's version was refused for a missing segment, and the version that
the store lacked stayed served.

**Cause.** The log was repaired only above the trimmed revision in etcd, which was later than the backup's. The command did
not wait for its publications.

**Fix.** The repair also covers the versions in the backup's record. The command waits, and fails if one is refused.

**Cost.** It takes as long as the nodes need to load those versions.

**Tests.** `test_backup_from_before_the_trimming_of_its_log_is_served`.
