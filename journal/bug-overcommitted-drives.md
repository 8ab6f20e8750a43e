# Replicas go to sparse drives without room

**Found by** a developer (a model).

**Symptom.** In an overcommitted setup, lost replicas were assigned to nodes whose disks were full.

**Cause.** With `node.preallocate_drives = false`, a node reports the nominal size of its drive files. The
controller learns the truth only from a failed download.

**Open,** and no fix was tried. Several nodes may share one file system, so none knows its share. Preallocated
drives, the default outside local clusters, are not affected.

**Test.** An expected failure in `tests/test_known_issues_nodes.py`.
