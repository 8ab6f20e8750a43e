# A recalibration was refused while a canary was loading

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** It failed with `another version replaces`, although its base kept serving.

**Cause.** `CheckAutomaticPublication` took any pending version for a replacement.

**Fix.** A recalibration or rebuild waits until the canary has loaded. Interrupting that load instead would let frequent
corrections starve the daily job.

**Test.** `ReconcilerTest.ARecalibrationWaitsForALoadingCanary`.
