# Revisions were reused after the loss of a log's end

**Found by** independent tests of writes and of operations (models), and a design review.

**How it showed.** After the documented restart, new writes got revisions at or below a version's base revision. They were
acknowledged, and that version never applied them. If a node reported first, all writes stayed refused.

**Cause.** A leader compared the log's end only with the nodes' reports, and wrote before it had any.

**Fix.** [The head has a second record](../lost-log-objects.md) in etcd. A log opens only at or above it, every base
revision and every report. `repair-log` gives up lost writes, and revisions then jump to the Unix time.

**Cost.** Up to two etcd writes a second while writes arrive. A new leader's first write waits up to 2 s for a node that
holds its lease but does not poll. [A later fix](last-write-has-one-record.md) records the head before the acknowledgement.

**Tests.** `tests/test_lost_log_objects.py`, `LogRepairTest`.
