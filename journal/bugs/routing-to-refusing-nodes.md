# Clients kept routing to a node that refuses

**Found by** independent testers of the clients and of request histories (models).

**Symptom.** Minutes into a partition, clients with a low rate failed up to 25% of their queries beside idle replicas.

**Cause.** A node without a lease still served its stale placement, and one without the current denylist stayed a
preferred replica. A refusal was remembered for only 100 ms, so failovers used up the retry budget, and then the refusal
was returned.

**Fix.** The placement needs a lease, and a preferred replica needs the denylist. `Endpoint` has a circuit breaker with
exponential backoff, which only first attempts probe. With an empty budget, a client's failover from a node that answers
nothing waits for half of the timeout, as for a silent node. Making probes depend on the budget was rejected: overload
keeps it empty, so a restarted node would stay unused.

A tester of request histories (a model) later cut a node off from its peers only. It still answered for a one-shard index, which
closed its circuit and ended that wait, so a client of both indexes failed 4% to 6% of its sharded queries. The failover now depends only
on the call's own `UNAVAILABLE`. It still happens once, and needs a node that has not replied `UNAVAILABLE` for 100 ms.

**Cost.** A node that has refused for seconds is used again up to 2 s after it recovers. With an empty budget, a refused query can take
half of its timeout longer.

**What remains.** In one partition of 9 minutes for each build, two such clients failed 362 of about 13,600 sharded queries before
the second fix and 11 after it. The cause of those is unknown, and no test shows them. With an empty budget, the refusal is still returned at once
if no other node is healthy at that moment, as `KnownIssueAnEmptyBudgetPreventsTheFailoverToANodeThatHasJustRefused` shows.

**Test.** `DispatcherTest.AnswersAtAnyCallRateWhileNodesReplyUnavailable`,
`DispatcherTest.AnswersABurstOfRefusalsThatExceedsTheRetryBudget`,
`DispatcherTest.FailsOverFromANodeThatAnswersOnlyOtherRequests`,
`DispatcherTest.IntermittentRefusalsOfAllNodesAddAtMostATenthToTheLoad`,
`RoutingServiceTest.RefusesThePlacementWithoutAServingLease`,
`ViewBuilderTest.AReplicaWithoutTheCurrentDenylistIsAFallback`.
