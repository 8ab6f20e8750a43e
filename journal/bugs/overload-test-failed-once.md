# `RefusesAnOverloadAndThenRecovers` failed once

**Found by** the developers (models), in one run on a loaded machine. Its output is not known.

**Cause.** The test paused node 0 right after giving it a view, while it was still connecting to its peers. If the test's own
thread then loses 2 s, the attempts time out, and queries fail with `UNAVAILABLE: no replica of shard 2 answered: connection
timed out` instead of being refused. With a sleep of 2.3 s at that point, 3 of 3 repetitions failed. Contention alone did not show
it: 519 runs passed with three on one core, and 298 with 40 on four cores. It is the only failure that was found, so it is the
likely cause of the original one.

**Fix.** The fixtures of `QueryPathTest` and `HotSpotTest` wait until every node has connected. The test then passes with a
sleep of 6 s. Its assertions are unchanged.
