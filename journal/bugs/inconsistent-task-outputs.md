# Inconsistent task outputs aborted controllers and workers

**Found by** a developer (a model), who changed one field at a time in each kind of summary and message of two small
builds, repaired the checksums, and let each build continue.

**Symptom.** A layout without a query count, or a snapshot without files, aborted the planner, which runs in the
controller. A codec, query block or list state with wrong sizes aborted workers, in a `CHECK` or by an invalid read.
Only a defective worker writes such outputs.

**Cause.** Readers trusted any message with a valid checksum.

**Fix.** The planner validates the layout, and refuses a stage without tasks. A task compares the sizes in each message
that it reads with each other and with the layout.

That left 30 of 1,392 changes, mostly indices that only a second message contradicts. A wider enumeration, which adds huge
counts, NaN and the records of shuffles, had about 70 of 3,483 abort or stall a process, the planner included. Each clustering step
now checks its messages against each other (`message_consistency.h`), and calibration its state and the curves of its round.

Of 4,180 changes of a raw `l2` build, none now aborts, even with the bounds assertions of libstdc++ and protobuf in the stages,
the clustering and calibration. Those assertions had shown ten more among 4,978 changes of an `ip` build with shuffle passes,
which are fixed too. A layout of 1,000 partitions exceeds the trial's 4 s of CPU time, but ends. This is evidence, not proof:
changes of several fields were not tried.

**Test.** `TaskOutputMutationTest`, whose disabled case runs the whole enumeration; `BuildFaultTest.InconsistentPinDoesNotAbortThePlanner`
and `MessageWithInconsistentSizesFailsTheBuild`.
