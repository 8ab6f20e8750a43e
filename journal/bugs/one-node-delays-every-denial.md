# One node without the store delayed every denial by 2 s

**Found by** an independent tester (a model) who read the source, and reproduced by a developer (a model).

**How it showed.** With one of three nodes cut off from the store, the cluster accepted one denial in 2 s.

**Cause.** Each update waited for every available node to load the new denylist.

**Fix.** For 30 s after such a timeout, updates wait for that node only if it has the current denylist. Never waiting
again could keep a merely slow node behind continuous updates, and so refusing queries.

**Cost.** A node that recovers during continuous updates may refuse queries for up to 30 s longer.

**Tests.** `test_denials_do_not_each_wait_for_a_node_that_cannot_load_them`.
