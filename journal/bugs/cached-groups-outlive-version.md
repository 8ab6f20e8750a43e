# Cached groups outlived their version

**Found by** the [soak test](../soak.md), run by a developer (a model).

**Symptom.** A node's heap grew by 0.1 to 0.7 KiB per build.

**Cause.** The group cache evicted only at its capacity, since a rewrite of the query path had lost the
eviction by version.

**Fix.** A new view frees the groups of list sets that it lacks. [A profile](../soak.md#attribution-by-call-stack)
attributes the remaining growth.

**Test.** `GroupCacheTest.FreesTheBlocksAndTheCapacityOfAnUnloadedListSet`.
