# Two workers without the input's mount failed a build beside healthy ones

**Found by** a developer (a model), after the [fix for one such worker](worker-confirms-own-error.md).

**Symptom.** A build of intact input failed with `no such file or directory` or `was deleted after the build read it`.

**Cause.** Any second permanent error of a task confirmed the first.

**Fix.** A missing or changed input file fails the build only when no worker is left that accepts tasks, can run this
one and has not tried it, or after `max_task_failures` attempts. Other permanent errors do not depend on the worker, and may
follow much work, so two still suffice. The limit keeps a mistyped path from visiting 1,000 workers in turn.

**Cost.** Input that is really missing takes up to 8 attempts instead of 2, and may wait for a busy worker.

**Test.** `TaskDispatcherTest.MissingInputFailsAStageOnlyIfEveryWorkerLacksIt`.
