# A restore with an empty etcd unpublished an index, after an earlier `adopt-store`

**Found by** an independent test.

**Symptom.** Every search failed as soon as the controller started, although the nodes had the index. `adopt-store` then left the backup's version stored.

**Cause.** A record counted as older than the last restore if its term had begun before that. The leader that adopts a store keeps its term.

**Fix.** Its epoch must be below the time of that restore too. An adoption raises every epoch to that time.

**Test.** `test_restore_without_etcd_after_an_earlier_adoption_serves_the_backup`.
