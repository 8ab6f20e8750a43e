# Two successors claimed one vote while etcd was full

**Found by** a model that read the code, and reproduced by a developer (a model).

**Symptom.** One of two nodes shut down, and etcd's quota was exhausted. The node restarted and was paused, and a copy started
with its `node.id`. Once etcd had space, `deny` succeeded, although the paused process held a lease without that denial.

**Cause.** `NodeRegistration::ClaimWithoutSpace` let every successor vote although etcd held no claim, so neither knew of the other.

**Fix.** Only the process that holds the lock of the member's state directory votes without a record. Any other that finds etcd
full gives up its claim, also for the time after etcd has space again. Deciding by who deletes the predecessor's record was
rejected: a second restart finds no record, and the outcome of a deletion can be unknown.

**Cost.** A replacement that starts with another state directory while etcd is full does not serve until etcd has space. With one
or two members, changes then need `remove-node --force`.

A copy that starts only after etcd has space was [a separate bug](copy-votes-beside-unrecorded-restart.md).

**Tests.** The three tests with `full_etcd_cluster` in `tests/test_node_replacement.py`.
