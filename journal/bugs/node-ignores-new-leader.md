# A node that reached only the controllers stopped serving at a change of leader

**Found by** an independent tester who checked clients' histories (a model).

**How it showed.** A node that was cut off from etcd and its peers refused every query once the controller had restarted.

**Cause.** [An earlier fix](restored-backup-commands-nodes.md) made nodes learn a term only from etcd or a peer.

**Fix.** The leader names the node processes that have saved its term, and a node accepts the term if its own etcd has
shown one of them. The leader of a restored copy can name only the copy's processes.

**Cost.** 8 bytes for each node in a leader's message. If every peer has also restarted during the partition, the node
sees exactly what such a copy would send, and still refuses queries.

**Tests.** `ClusterIdentityTest.ANodeAcceptsATermThatARegisteredPeerHasSaved`.

`KnownIssueANodeIgnoresANewLeaderIfAllItsUnreachablePeersHaveRestarted` shows the case that remains. The node then knows no process
that the leader names, exactly as for a controller of a restored copy of the cluster.
