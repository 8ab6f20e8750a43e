# A blocked worker prevented the retry of a task

**Found by** an independent tester of builds (a model).

**Symptom.** With one worker in a slow read and one store error on the other, a build had no running attempt
for over 900 s. A named pipe as `--queries` blocked workers too.

**Cause.** A failed task was reserved for healthy workers, and the heartbeats of a revoked attempt kept the
blocked worker healthy. A healthy worker with too few threads for the task had the same effect.

**Fix.** A task is reserved only for workers with enough threads that are not blocked in revoked attempts, and
`status` shows a blocked worker as busy. The input listing refuses anything but regular files.

**Test.** `TaskDispatcherTest.RetryDoesNotWaitFor*`.
