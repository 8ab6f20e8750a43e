# A recalibration during a build made that build discard its live queries

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** The build was calibrated on base vectors, and recall fell from 0.92 to 0.72. Under `ip` it failed.

**Cause.** The replaced version expired, and garbage collection deleted it although the build still had to compare its
embedding space. A missing manifest counts as another space.

**Fix.** The collector retains the `served_manifest` of every unfinished build.

**Cost.** That version stays in the store until the build ends.

**Test.** `test_running_build_retains_the_version_that_it_is_compared_with`.
