# A wave of preemptions counted as a crashing task

Found by an independent test of the new limit on crashes (a model). No release had the bug.

**Symptom.** Both workers were killed five times during `train`, and the build failed with `4 workers died while they ran task 2`.

**Cause.** The allowance grew only with the waste of finished tasks, and no task finishes during a wave.

**Fix.** Each worker that dies during the stage without having lost that task raises the allowance by one. A stage with several crashing tasks therefore takes more
workers before it fails, at most the 25 of release 0.5.0. With a single worker, four preemptions during one task still look like crashes.

**Test.** `StageScheduleTest.AWaveOfPreemptionsAfterACalmPeriodIsNoCrash`.
