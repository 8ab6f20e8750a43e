# After the loss of a node, builds were refused for space that existed

**Found by** independent testers of the catalog and of the operator's tools (models).

**How it showed.** Three of three builds failed with `need 12.3 MB, and 8 available nodes have 27.7 MB free`.
With two nodes replaced, each version took 37% of the drives instead of 25%.

**Cause.** The first shards got their optional third replica before the last had its required two, and sizes
counted every node that had ever registered.

**Fix.** Required replicas are placed and restored first. A version's size comes from the available nodes and
from what fits on each, and its shard count omits nodes that are down for longer than the replacement delay.

**Tests.** `PlacementTest.RequiredReplicasArePlacedBeforeOptionalOnes` and
`NodeAvailabilityTest.SizesOmitTheSpaceOfDownNodesAndLaterTheNodes`.
