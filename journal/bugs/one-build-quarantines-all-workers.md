# One build's unreadable input stalled every other build

**Found by** an independent tester of the connectors (a model).

**Symptom.** While S3 refused one build's input with status 403, a build of a local file took 141 s instead of 2 s.

**Cause.** Every worker got that error three times, and its quarantine covered all builds.

**Fix.** A quarantine covers only the stages that the worker has failed in, until another worker succeeds in one of them.

**Cost.** Until then, a faulty worker fails one attempt for each thread in every other running stage.

**Test.** `TaskDispatcherTest.QuarantineCoversOtherBuildsOnlyAfterAnotherWorkerHasSucceeded`.
