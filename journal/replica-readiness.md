# What is ready

[Five definitions](bugs/replica-ready-before-replay.md) of a ready replica disagreed.

## A replica

`catalog/readiness.h` has the one that remains. A replica is ready if its node is available and its record shows the shard
intact, the manifest loaded, the writes replayed and not stale, and the denylist loaded. A shard that several versions
share leaves its old node only once it is ready for each of them.

| Option | Outcome |
| --- | --- |
| The node withholds its shards until the replay ends | Not built. It is the smaller change, but a shard can belong to two versions, and a stale node could no longer be a fallback |
| A stale version counts as unloaded | Not built. Its record cannot change while etcd is down, so it would have no route once it was fresh again |
| The record lists the stale manifests | Chosen. Such a replica is a fallback, as one with a damaged list is |

## The probe

Kubernetes has one probe both for the Service and for pacing an update. The first needs a node that answers anything, and
the second a node that answers everything.

| Option | Outcome |
| --- | --- |
| Every index, as before | One damaged index removed all 3 of 3 nodes from the Service |
| Any index | Not built. An update would restart the last node that still has the writes of a damaged log |
| Every index that another node answers | Not built. If each node lacks a different index, none is ready |
| Every index that a node with fewer missing versions answers | Chosen. The nodes with the fewest are always ready |

A starting node also waits for whatever is loading without an error, since it would otherwise be ready too early whenever
all nodes start together. A running node does not, so the replay after a repair of one log leaves the others reachable.

While etcd is down, a fault that all nodes share would appear to each as its own. A running node therefore compares its
registered record with those of its peers, not its present state.
