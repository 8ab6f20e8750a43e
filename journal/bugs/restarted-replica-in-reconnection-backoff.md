# A query fails although a restarted replica is ready

Found by CI, in `test_ring_of_two_replicas_survives_the_loss_of_each_zone`.

**Symptom.** A zone was restarted and the next one killed as soon as the first was ready. A search with a timeout of 60 s failed at once with
"no replica of shard 6 answered: ... Connection refused". The shard's other replica had been listening for about 0.3 s at most.

**Cause.** Between connection attempts, `RpcChannel` failed each call with the error of the last attempt. The backoff reaches 250 ms, and a node is
ready about 30 ms after it starts to listen. Refused connections also counted as silence, so `fails_fast` could reject a query without any attempt.

**Fix.** A call between attempts starts one and waits for its outcome, unless the last failed within `min_reconnect_delay` (10 ms). A refused
connection ends the silence. `fails_fast` still applies to paused and unreachable nodes.

**Not chosen.** `waits_for_failover` for calls between nodes would delay the failure of queries whose replicas are really down by up to 1 s.

**Cost.** A connected channel has one more null check per call, which was not measured. A query whose replicas are all dead may wait for a refused
connection to each, and a channel that gets calls tries up to 100 connections per second instead of 4.

**Remaining.** After packet loss rather than refusals, a query whose timeout is shorter than the silence of all replicas still fails until the
scheduled attempt succeeds. `KnownIssueACallAfterPacketLossWaitsForThePendingConnectionAttempt` shows a wait of 1 s for the kernel's second SYN. More frequent
attempts would only shorten that. To end it, each failing query would have to open a connection to every replica.

**Tests.** `TransportTest.CallDuringTheBackoffReachesARestartedServer` and `RefusedConnectionEndsTheSilence` fail without the fix.
`CallStartsNoConnectionAttemptWithinTheMinimumDelay` checks the rate limit. In alternating batches, the ring test failed in 10 of 24 runs without the
fix and in 0 of 24 with it. It also passed 36 runs under a higher load.
