# Drift was not corrected again after its correction was undone

**Found by** an independent tester (a model) who read the source, and reproduced by a developer (a model).

**How it showed.** `publish` of the old version within 2 s of a recalibration left recall below the target, and no
further correction started.

**Cause.** The controller took a published build beside an unchanged served version for a stale reading, and waited
for the version to change.

**Fix.** It reads the served version again once the build is published.

**Cost.** One read of the catalog.

**Tests.** `test_drift_is_corrected_again_after_its_correction_was_undone`.
