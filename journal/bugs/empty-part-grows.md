# A part that was empty at `pin` was never checked again

**Found by** an independent tester of builds (a model).

**Symptom.** A part that its writer had opened but not flushed was filled during the build, and its 200 rows
were missing from the published index.

**Cause.** The snapshot kept only files with rows.

**Fix.** It also keeps the size and time of the others, and the last stage compares them.

**Test.** `BuildInputTest.EmptyPartThatIsFilledFailsTheBuild`.
