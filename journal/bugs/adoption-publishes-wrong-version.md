# `adopt-store` published a version of another model, or one that was rolled back

**Found by** an independent test of the operator's tools.

**Symptom.** The backup lacked the served version, so its own served version was published. After a change of the space, 99 of 100 queries then missed their
own row. After a rollback and a recalibration, the withdrawn version was served, although the backup had the good one.

**Cause.** Only compactions counted as equivalent, and the fallback was not compared with the lost version.

**Fix.** A replacement has the space and metric of the lost version, and no later export. The same export is preferred, then that of the standby, and only then
the backup's served version.

**Cost.** Without such a version, only running nodes serve the index until an operator builds or publishes one.

**Spaces of release 0.5.0.** They all have one id, and the lost version cannot be compared. Skipping a version if a later export was published without a comparison missed a change whose
first version had expired. If the backup has an export of that release, a replacement now needs a chain of recorded comparisons to the lost version. The same holds if the tag was deleted since the backup, which reuses the id in an index without writes. Otherwise the command names the version
that it skipped, which `publish --allow-space-change` serves.

**A rolled-back rebuild** has the export of the lost version, and was published again. An ancestor of the lost version is now preferred, and the rolled-back version is excluded.
After a further rebuild and the expiry of the versions in between, nothing records that rollback. The rebuild, which has the same rows, can then return.

**A rolled-back export** returned as the backup's served version once two later builds had ended the state of the rollback. The catalog does not record which export a rollback has withdrawn, but its
request log shows that there was one since the backup. Only an export that is served or the standby is then published. That misses a rollback without a request id, which the clients always send.
A rollback of any tag counts, so a version that was never withdrawn can need a manual `publish`. An export that `publish` of an earlier version has withdrawn still returns after two later builds:
both need a record of the withdrawn exports in the catalog.

**Tests.** `test_adoption_does_not_publish_a_version_of_another_space` and the three tests after it, and `StoreAdoptionTest`.
