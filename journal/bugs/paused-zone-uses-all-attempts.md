# A query spent all its attempts on a paused zone

**Found by** independent testers of the clients and of request histories (models).

**Symptom.** Up to 2% of first queries failed with seconds left and two healthy zones.

**Cause.** The limit of three attempts, which keeps a request that crashes nodes from reaching all of them, also counted
nodes that answered no ping.

**Fix.** Those count only toward a second limit of eight.

**Cost.** A request that hangs a node's thread can reach eight nodes.

**Test.** `DispatcherTest.FindsTheOnlyNodeThatIsNotPaused`; `ARequestCrashesAtMostThreeNodes` and
`HedgesFromPausedNodesAddAtMostATenthToTheLoad` check the bounds.
