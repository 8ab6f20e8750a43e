# The deletion of a version failed its compaction

**Found by** the lifecycle model, with seed 100.

**Symptom.** After `unpublish --delete-versions`, a compaction that had just started failed with "has expired".

**Cause.** The compactor cancels such a build, but the build failed if it noticed first. The model is right, since a requested deletion is no failure.

**Fix.** A compaction that ends with any error is cancelled if its version has been deleted.

**Test.** `test_compaction_whose_version_is_deleted_is_cancelled`.
