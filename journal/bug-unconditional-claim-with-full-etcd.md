# Two successors can claim one vote while etcd is full

**State:** open, not reproduced, and without a test.

**Found by** a model that read the code.

**Cause.** `NodeRegistration::ClaimWithoutSpace` deletes the predecessor's node record without comparing its revision, and
then votes although etcd holds no claim. Two processes that start with one `node.id` can therefore both vote. If etcd regains
space between one's failed write and its deletion, it can also delete the record that the other has just written.

**Options.** No fix was implemented. A revision check would close only the second case, since a later process finds no record
to compare. The first is among the second processes that [cannot be told from a restart](../docs/catalog.md#one-vote-for-each-node-id).

**Workaround.** Start at most one process for each `node.id` while etcd is full.
