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

**Remaining.** A copy that starts after etcd has space, while the restarted process is still cut off from it,
[cannot be told from a restart](../docs/catalog.md#one-vote-for-each-node-id). A missing node record is no evidence, because an
emptied etcd has none either. `test_later_copy_gets_no_vote_beside_an_unrecorded_restart` is an expected failure.

**Tests.** The three tests with `full_etcd_cluster` in `tests/test_node_replacement.py`.
