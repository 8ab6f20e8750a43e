# Adding a small drive made a node lose its lists

**Found by** an independent tester of the fixes (a model).

**Symptom.** A node with drives of 64, 64, 4 and 4 MB stayed `loading` after a restart with a fifth of 4 MB.

**Cause.** The fix for unequal drives limits each to the median size, which fell. The stored lists lay above it.

**Fix.** The limit applies only to new lists. A restarted node keeps its lists wherever they are, and the
controller moves replicas away only if another node has space.

**Failed attempt.** A limit that maximizes the total never falls when a drive is added. But with sizes of 32,
128, 128 and 1,024 it put nearly all lists on one drive. Any such limit must, since the large drive alone has
that capacity. So the capacity for new versions can still fall, and the manual says so.

**Test.** `test_node_keeps_its_lists_when_added_drives_lower_the_median_size`.
