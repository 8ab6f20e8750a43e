# A wave of preemptions counted as a crashing task

Found by an independent test of the new limit on crashes (a model). No release had the bug.

**Symptom.** Both workers were killed five times during `train`, and the build failed with `4 workers died while they ran task 2`.

**Cause.** The allowance grew only with the waste of finished tasks, and no task finishes during a wave.

**Fix.** Each worker that dies during the stage without having lost that task raises the allowance by one. A stage with several crashing tasks therefore takes more
workers before it fails, at most the 25 of release 0.5.0.

Four preemptions of a single worker still failed a build. The deaths now count early only if a worker that was up before the first of them is still alive.
Without one, nothing distinguishes them from crashes, and no pool is left to protect. A crashing task then takes 25 restarts, as in release 0.5.0.

**Test.** `StageScheduleTest.AWaveOfPreemptionsAfterACalmPeriodIsNoCrash` and `PreemptionsOfTheOnlyWorkerAreNoCrash`.
