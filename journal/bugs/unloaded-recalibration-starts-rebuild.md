# `unload` of an automatic recalibration started a rebuild

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One second after the `unload`, the controller began to rebuild an index with raw lists, and published it.

**Cause.** `DriftCorrector::FollowStartedBuild` took every `FAILED_PRECONDITION` for a refusal by the gate, also a refused publication.

**Fix.** Only a failed recalibration leads to a rebuild. A stored one is repeated after the usual pause.

**Cost.** None.

**Test.** `test_refused_publication_of_a_correction_starts_no_rebuild`.
