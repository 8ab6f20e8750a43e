# Recalibrations deleted stored builds

**Found by.** An independent tester of the daily job (a model).

**Symptom.** Four automatic recalibrations deleted a newer `--no-publish` build.

**Cause.** Each replaced recalibration counted as one of the newest stored versions.

**Fix.** A recalibration or rebuild takes the rank of its base, and a version whose input another retained
version holds expires first. A correction that is new or
was refused has a quota of its own:
in the common one it would either expire at once or displace a build.

**Cost.** None.

**Tests.** `ReconcilerTest.CorrectionsOfDriftDoNotDisplaceStoredBuilds`.
