# Neither `cancel` nor `unload` stopped a build during a store outage

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A waiting build became `publishing` during the outage. `cancel` referred to `unload`, which found no version. The
build was served when the store returned.

**Cause.** The runner saved that state before it read the manifest, which the registration of the version needs.

**Fix.** It reads the manifest while it is `waiting`, and so can be cancelled.

**Cost.** None.

**Test.** `test_waiting_build_can_be_cancelled_during_a_store_outage`.
