# A node's stall under 30 ms counted as congestion

**Found by** an independent tester of request histories (a model).

**Symptom.** With all nodes stopped 20 times for 28 ms, a client refused about 9,000 of 209,465 queries itself.

**Cause.** A timeout was excused only once its node had ignored a ping for 30 ms.

**Fix.** It is also excused if a ping is overdue and the node has sent no byte since the attempt; a congested link still
delivers bytes. A query whose only running replica stalls for longer than its timeout still fails, since nothing can
answer it.

**Cost.** None in the simulation's tests of a saturated network.

**Test.** `DispatcherTest.DoesNotMistakeAShortNodeStallForCongestion`.
