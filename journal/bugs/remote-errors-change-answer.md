# An answer in a denied region depended on which shards were remote

**Found by** an independent tester of recall (a model), before any release had it.

**Symptom.** From about 15,000 denied neighbors, the same request to an idle cluster got up to 17 other ids of 100.

**Cause.** The merge weights estimates by their errors. A reply had at most 32,768 of them, and a local scan all.

**Fix.** The scan itself samples the errors, and a reply has its result unchanged.

**Test.** `ResidualErrorTest.ALargeResultHasOnlyASampleOfItsErrors`.
