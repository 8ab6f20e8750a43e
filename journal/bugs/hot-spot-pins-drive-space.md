# Skewed traffic kept replaced versions on the drives

**Found by** an independent tester of the serving nodes (a model).

**Symptom.** After a serving thread had copied a hot region, its node never freed the versions that it held at that
time. On four nodes with room for 4.5 versions, the fifth publication was refused for space, and 89 MB stayed allocated
after `drop`.

**Cause.** The copy is a coroutine whose parameter is the query, with its pinned `ServingView`. A parameter lives until
the coroutine's frame is destroyed, and the coordinator kept the finished task until the thread's next copy.

**Fix.** A `TaskGroup` owns the copy, and destroys its frame when it finishes. No other class of the product keeps a
`Task` as a member. The fix has no cost.

**Test.** `HotSpotTest.AFinishedCopyReleasesItsView`.
