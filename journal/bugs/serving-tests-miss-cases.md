# The serving tests lacked cases

**Found by** a review of the tests' history (a model).

| Gap | Test now |
| --- | --- |
| No fault test had default build options, interactive timeouts, or availability by round on one machine, and no fault lasted over 12 s | `test_queries_are_answered_in_every_round_of_faults`, whose last partition lasts 75 s. Those rounds also pass on 0.3.0, even with 100 s: their client is too fast to [exhaust the retry budget](routing-to-refusing-nodes.md). So the test ends with bursts of queries beside a refusing node, which failed on 0.3.0 in three runs of three |
| The overload of `tests/fleet_faults` arrived for at most 2 s | `test_overload_is_refused_and_ends_with_its_cause` requires refusals |
| The history checker accepted `CANCELLED` from a stopping node | It is a violation again |
| 74d1a18 and 254b863 dropped hot-spot tests | `HotSpotTest` again covers a cold region, a view from before a cache replica joined, and a copy that needs no other node. Cache replicas no longer copy from each other, so that test now has nodes that join late |
| 74d1a18 dropped `IgnoresTheWaitForAStalledDrive` | 254b863 had already restored it, with the same bound |

The overload was late because `bench` draws its whole schedule first, which takes 10 s for 900 s at 24,000 queries/s. It then
sends the requested load for the requested time, so `bench` is unchanged.

Five tests had only run with their fixes, and each fails without its fix: `LimitsIncompleteRequestsAndReleasesTheirBudget`,
`RefusesThePlacementWithoutAServingLease`, `AReplicaWithoutTheCurrentDenylistIsAFallback`,
`test_first_goaway_admits_the_calls_that_are_in_flight` and `test_times_are_not_converted_to_integers`.
