# `adopt-store` published a version of another model, or one that was rolled back

**Found by** an independent test of the operator's tools.

**Symptom.** The backup lacked the served version, so its own served version was published. After a change of the space, 99 of 100 queries then missed their
own row. After a rollback and a recalibration, the withdrawn version was served, although the backup had the good one.

**Cause.** Only compactions counted as equivalent, and the fallback was not compared with the lost version.

**Fix.** A replacement has the space and metric of the lost version, and no later export. The same export is preferred, then that of the standby, and only then
the backup's served version.

**Cost.** Without such a version, only running nodes serve the index until an operator builds or publishes one.

**Limits.** Two spaces that release 0.5.0 built have one id, and the lost version cannot be compared. A version is therefore also skipped if a later export was
published without a comparison. That misses a change whose versions have all expired since.

**Tests.** `test_adoption_does_not_publish_a_version_of_another_space` and the two tests after it.
