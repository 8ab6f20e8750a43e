# Stuck nodes held a publication, and `drain` waited silently

**Found by.** An independent tester of open leads (a model).

**Symptom.** With two of five nodes cut off from the store, a version was still loading after 300 s and could
not be stopped. `drain` without space printed nothing.

**Cause.** The straggler timeout began only once every shard had a replica. Nothing reported a shard that
could not leave a draining node.

**Fix.** Once a majority has finished and the timeout has passed, one replica of each missing shard moves to a
finished node, or the version is refused if none has space. `unload` stops a publication. `status` shows the
shards that cannot move, and `drain` fails with that after 30 s.

**Cost.** A shard whose nodes are all merely slow is loaded once more.

**Tests.** `ReconcilerTest.MovesAShardWhoseReplicasAreAllOnAStuckMinority`,
`RefusesAVersionIfTheShardOfAFailingMinorityFitsNowhereElse`, `UnloadStopsAPublication`, and
`tests/test_node_commands.py`.
