# Replicas go to sparse drives without room

**Found by** a developer (a model).

**Symptom.** In an overcommitted setup, lost replicas were assigned to nodes whose disks were full.

**Cause.** With `node.preallocate_drives = false`, a node reports the nominal size of its drive files. The
controller learns the truth only from a failed download.

**Fix.** A node measures its sparse files once a second, and reports their allocated blocks plus the file system's
free space, if that is less. A change under a sixteenth is not reported. Nodes that share a file system each
count all of its free space, so a download can still fail; the replica then moves, as before.

**Test.** `test_capacity_of_sparse_drives_follows_the_free_space`. In
`test_node_with_full_drives_does_not_block_a_publication` the node would now get no replica, so its drive file
owns unusable blocks, which makes it report space. Its assertions are unchanged.
