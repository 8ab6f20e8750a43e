# Recalibrations of 0.3.0 still displaced stored builds

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the upgrade, the next stored build deleted a `--no-publish` build, while two replaced recalibrations stayed.

**Cause.** [Retention](recalibrations-expire-stored-builds.md) identifies an input by `registration_change_count`. Release 0.3.0 gave each
correction its own.

**Fix.** Before versions expire, each recalibration and rebuild takes the count of its base.

**Cost.** None.

**Tests.** `RetentionTest.CorrectionsOfAnEarlierReleaseExpireBeforeStoredBuilds`.
