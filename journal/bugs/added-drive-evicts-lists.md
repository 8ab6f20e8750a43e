# Adding a small drive made a node lose its lists

**Found by** an independent tester of the fixes (a model).

**Symptom.** A node with drives of 64, 64, 4 and 4 MB stayed `loading` after a restart with a fifth of 4 MB.

**Cause.** The fix for unequal drives limits each to the median size, which fell. The stored lists lay above it.

**Fix.** The limit applies only to new lists, so a restarted node keeps its lists wherever they are. The state
directory also records the limit and half of the drive count. It stays in force while that many drives reach it, so
added drives neither lower the capacity nor leave an extent on fewer drives than before. A node that has lost the
record uses the median, which still gives at least the usable space of 0.3.0: the drive count times the smallest size.

**Failed attempt.** A limit that maximizes the total never falls when a drive is added. But with sizes of 32,
128, 128 and 1,024 it put nearly all lists on one drive. Any such function of the sizes alone must, since the large
drive by itself has that capacity.

**Tests.** `test_node_keeps_its_lists_and_capacity_when_small_drives_are_added` and `DriveSizeLimitTest`.
