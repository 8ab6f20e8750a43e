# A recalibration of a replaced version failed with NOT_FOUND

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** Another version was published during a recalibration, which ended with `NOT_FOUND: index "items" has no version 2`.

**Cause.** Its base had expired, and `AddVersion` reported only that it was missing.

**Fix.** It fails with the documented `FAILED_PRECONDITION: it uses the lists of version 2, which another version replaces`.

**Cost.** None.

**Test.** `test_recalibration_of_an_expired_version_names_the_cause`.
