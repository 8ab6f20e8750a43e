# Replicas go to sparse drives without room

**Found by** a developer (a model).

**Symptom.** In an overcommitted setup, lost replicas were assigned to nodes whose disks were full.

**Cause.** With `node.preallocate_drives = false`, a node reports the nominal size of its drive files. The
controller learns the truth only from a failed download.

**Fix.** A node measures its sparse files once a second: their allocated blocks plus the file system's free
space. `status` shows that capacity, and a replica is moved to a node without room only if no other can take it.
A change under a sixteenth is not reported. Nodes that share a file system each count all of its free space, and
a new version is placed by nominal sizes, so a download can still fail; the replica then moves.

**Failed attempt.** At first the measurement replaced the nominal size. A tester (a model) showed that one full
disk then blocked publications on as many nodes as replicas, where a failed download does not.

**Tests.** `test_capacity_of_sparse_drives_follows_the_free_space` and
`PlacementTest.LostReplicasAvoidAnOvercommittedNode`.
