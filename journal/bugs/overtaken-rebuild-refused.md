# A rebuild was refused after a recalibration and two compactions

**Found by** a review of the rules for corrections.

**Symptom.** A manual `rebuild` ran to its end and was refused with `another version replaces`, although the served rows and shards were those of its base.

**Cause.** A rebuild must not undo a reshard, and recognized that by a shard id. Every compaction changes those ids, and a record named only its direct base.

**Fix.** A recalibration that keeps the shards records the version that last changed them, and its compactions inherit that. My first rule
accepted any earlier such version, and an independent test showed that a rebuild then undid a rollback. It must be that of the rebuild's base.

**Limits.** The rebuild is still refused if the recalibrated version has expired before the recalibration ends.

**Tests.** `OvertakenRebuildTest`.
