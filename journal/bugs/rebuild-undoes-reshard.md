# A running rebuild undid a reshard

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** `reshard --shards 4` succeeded during a rebuild, which then published the earlier three shards. The rebuild after
drift takes the same path.

**Cause.** A rebuild inherits the shard options at its start. Its publication checked only that the same lists were served.

**Fix.** It also records a served shard's id, and is refused if that is no longer served. The next correction of drift starts
from the new shards.

**Cost.** The work of that rebuild is lost. `BuildRecord` and `VersionRecord` have one more field.

**Test.** `test_rebuild_does_not_undo_a_concurrent_reshard`.
