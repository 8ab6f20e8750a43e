# A rolling update outran the DNS cache

**Found by** an independent test of the Kubernetes manifests (a model).

**Symptom.** Each pod got a new address, and DNS cached answers for 30 s. The second node stopped 22 s after the first, which
its peers still could not resolve, and 3% to 4% of the queries were refused.

**Cause.** `/readyz` passed before any peer could reach the node.

**Fix.** It also waits until every available peer has [connected to the node](blocked-native-port.md). After 60 s half of them suffice,
so that one cut-off node cannot stop an update. A higher `minReadySeconds` was rejected: an eviction ignores it, and it must guess the
cache's duration. Controllers have no peers that could report, so their probe starts after 30 s.

**Result.** 0 of 6,192 queries were refused in the same update.

**Cost.** An update takes up to the cache's duration longer for each pod.

**Test.** `ReachabilityTest.ANewNodeNeedsHalfOfThePeersAndItsProbeNeedsAll`.
