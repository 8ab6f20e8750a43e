# `RefusesAnOverloadAndThenRecovers` failed once

**Found by** the developers (models), in one run on a loaded machine. Its output is not known.

**Not reproduced.** After the fix of the [lost wake-up](bug-admission-lost-wakeup.md), 519 runs passed, three at a time on
one core of a busy machine. That bug could stall this test's 1,500 batch queries over three shards, but nothing shows that
it caused the failure. The test is unchanged.
