# A correction could create a dropped index again

**Found by** an independent tester of request histories (a model), as a lead without a reproduction.

**Symptom.** A `drop` while a recalibration or rebuild was starting would leave an empty index.

**Cause.** The build selects its base version and then reserves a number, which creates a missing index.

**Fix.** The same edit of the record refuses a base version that precedes a drop.

**Test.** `FleetManagerTest.ACorrectionDoesNotCreateADroppedIndexAgain`.
