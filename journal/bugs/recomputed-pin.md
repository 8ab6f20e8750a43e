# A recomputed `pin` crashed every controller

**Found by** an independent tester of builds (a model).

**Symptom.** The output of `pin` was lost after the query log had been rotated. Each controller then aborted
in `BlobSet::Get`, again after every restart. With a rewritten input, the build published the old rows.

**Cause.** A recomputed task was assumed to give the same output, but `pin` reads the files as they are now.
Later stages kept results of the first snapshot.

**Fix.** Each result records a hash of the summaries of all earlier stages, and the planner fails the build if
that no longer matches. This covers every stage, and survives a change of leader. A missing blob, a malformed
record or message, a wrong record count, a foreign producer and a proposal for a list that does not exist are
now errors that fail the build.

**Cost.** 9 bytes for each task in etcd. A build that 0.3.0 started fails after the upgrade, and must be
started again. **Limit.** A well-formed message with inconsistent sizes under a valid checksum, which only a
defective worker can write, still reaches the `CHECK`s of `src/index`.

**Test.** `BuildFaultTest.RecomputedPinOfChangedFilesFailsTheBuild`,
`MalformedBlobUnderAValidChecksumFailsTheBuild`, `SummaryWithoutItsBlobsFailsTheBuild`.
