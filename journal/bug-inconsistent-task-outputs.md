# Inconsistent task outputs aborted controllers and workers

**Found by** a developer (a model), who changed one field at a time in each kind of summary and message of two small
builds, repaired the checksums, and let each build continue.

**Symptom.** A layout without a query count, or a snapshot without files, aborted the planner, which runs in the
controller. A codec, query block or list state with wrong sizes aborted workers, in a `CHECK` or by an invalid read.
Only a defective worker writes such outputs.

**Cause.** Readers trusted any message with a valid checksum.

**Fix.** The planner validates the layout, and refuses a stage without tasks. A task compares the sizes in each message
that it reads with each other and with the layout.

**Still open.** Of 1,392 such changes, none now aborts the planner, but 30 still abort a worker or exceed the trial's time
limit. Most are indices or counts that only a second message contradicts, in the clustering and in calibration. The build
then fails after the task has lost 25 workers.

**Test.** `BuildFaultTest.InconsistentPinDoesNotAbortThePlanner` and `MessageWithInconsistentSizesFailsTheBuild`.
`ValidateTaskMessageTest.ExpectedFailureRefusesASampleWithoutCurves` shows one of the rest.
