# A node that reached only the controllers stopped serving at a change of leader

**Found by** an independent tester who checked clients' histories (a model).

**How it showed.** A node that was cut off from etcd and its peers refused every query once the controller had restarted.

**Cause.** [An earlier fix](restored-backup-commands-nodes.md) made nodes learn a term only from etcd or a peer.

**Fix.** The leader names the node processes that have saved its term, and a node accepts the term if its own etcd has
shown one of them. The leader of a restored copy can name only the copy's processes.

**Second fix.** If every peer had also restarted during the partition, the node saw exactly what such a copy would send. A node without a lease
that hears such a leader now reads its own store once a second, which a restored copy does not write to, and so learns the term.

**Cost.** 8 bytes for each node in a leader's message. A node that lacks the store as well still refuses queries.

**Tests.** `ClusterIdentityTest.ANodeAcceptsATermThatARegisteredPeerHasSaved`, `TheStoreShowsANewLeadersTermToANodeWhoseUnreachablePeersRestarted`,
`test_node_without_etcd_serves_after_its_peers_and_the_leader_have_restarted`.
