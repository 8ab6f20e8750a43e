# Drives of unequal sizes refused publications

**Found by** an independent tester of nodes and drives (a model), and an independent tester of the operator's
tools (a model).

**Symptom.** Publications failed with `not enough drive space` on nodes that were 17% to 40% full.

**Cause.** Each partition needed an equal stripe on every drive, while the node reported the sum of the
capacities.

**Fix.** A stripe that does not fit goes to the next drive, and the stripes are halved until all fit. The
layout format is unchanged. Once a small drive is full, the others get more of the reads.

**Test.** `ExtentAllocatorTest.FillsDrivesOfUnequalSizes`.
