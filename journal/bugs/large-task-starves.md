# A task of several threads starved behind another build

**Found by** an independent tester (a model), as a lead.

**Symptom.** In a unit test, a task that needs two threads of a worker was passed over for the small tasks of another build.

**Cause.** It needs its threads idle at once, and the other build took each one that became idle.

**Fix.** If it is the turn of the large task's build, builds with more running attempts get nothing from the capable
worker with the most idle threads. Builds still take turns, so small tasks do not starve instead.

**Cost.** Those threads are idle until enough of the worker's attempts have ended.

**Test.** `TaskDispatcherTest.SmallTasksOfAnotherBuildDoNotStarveALargeTask`.
