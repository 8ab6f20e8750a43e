# A rebuild was refused after a recalibration and two compactions

**Found by** a review of the rules for corrections.

**Symptom.** A manual `rebuild` ran to its end and was refused with `another version replaces`, although the served rows and shards were those of its base.

**Cause.** A rebuild must not undo a reshard, and recognized that by a shard id. Every compaction changes those ids, and a record named only its direct base.

**Fix.** A recalibration that keeps the shards records the version that last changed them, and its compactions inherit that.

**Limits.** The rebuild is still refused if the recalibrated version has expired before the recalibration ends.

**Tests.** `OvertakenRebuildTest`.
