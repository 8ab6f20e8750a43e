# Drives of unequal sizes refused publications

**Found by** an independent tester of nodes and drives (a model), and an independent tester of the operator's
tools (a model).

**Symptom.** Publications failed with `not enough drive space` on nodes that were 17% to 40% full.

**Cause.** Each partition needed an equal stripe on every drive, while the node reported the sum of the
capacities.

**Fix.** A stripe that does not fit goes to the next drive, and the stripes are halved until all fit. The
layout format is unchanged. A second tester (a model) showed that one large drive then got whole partitions,
and 46% of queries were refused. So a node uses and reports at most its median drive's size on each drive,
which leaves at least half of them to share every partition. The rest of a larger drive is unused.

**Test.** `ExtentAllocatorTest.FillsDrivesOfUnequalSizes` and
`DriveArrayTest.EveryExtentOfUnequalDrivesUsesAtLeastHalfOfThem`.
