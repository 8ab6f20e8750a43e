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

**Cost.** A node that has refused for seconds is used again up to 2 s after it recovers.

**Test.** `DispatcherTest.AnswersAtAnyCallRateWhileNodesReplyUnavailable`,
`DispatcherTest.AnswersABurstOfRefusalsThatExceedsTheRetryBudget`,
`RoutingServiceTest.RefusesThePlacementWithoutAServingLease`,
`ViewBuilderTest.AReplicaWithoutTheCurrentDenylistIsAFallback`.
