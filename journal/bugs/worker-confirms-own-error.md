# A worker without the input confirmed its own error

**Found by** an independent tester of builds (a model).

**Symptom.** One worker with 4 threads and no input mount failed 2 to 4 of 6 builds.

**Cause.** Two permanent errors failed a build, also from one worker. Only the worker's failure count kept the
task from it, and any success reset that.

**Fix.** A task with a permanent error goes to another worker if one can run it, and its backups always do.
The failure of a bad input can therefore wait for a busy worker. [Two such workers](two-workers-lack-input.md)
needed a further fix.

**Test.** `TaskDispatcherTest.WorkerConfirmsItsOwnPermanentErrorOnlyIfNoOtherWorkerAcceptsTasks`.
