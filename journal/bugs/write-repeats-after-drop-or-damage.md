# A write applied twice after a drop, or beside a damaged segment

**Found by** an independent test (a model).

**Symptom.** A delete with the caller's own request id applied again to the index that replaced a dropped one. It also
applied again if its segment was damaged when a leader started, even after the object was restored.

**Cause.** A drop discarded the request ids. A new leader skipped the ids of a damaged segment, and its own segments
then claimed to have all ids of that range.

**Fix.** The start marker of a dropped log keeps the ids, and a call with the same id and contents is refused, as for
[denials](repeated-denial-after-drop.md). A leader remembers what it has skipped, leaves that range out of its copies,
and reads it again before each commit. Meanwhile it refuses unknown ids that may be as old as that segment, until the object is restored,
or `repair-log` or a build from files gives it up.

**Cost.** 40 bytes for each remembered call of a dropped index. During such damage, each commit takes about three more
requests to the store, and writes with the caller's own ids are refused, as are the later calls of a file. A generated id passes if it states a later time than the next write.

A second test repeated a call from a client whose clock was ahead, and one whose segment a build from files had replaced. Each segment now has the
latest time that any id has stated, which bounds the skipped ids exactly, and a build no longer admits generated ids below that bound.
A test of that showed that one id from a day ahead then refused all writes for a day, so an id counts with at most the tolerated 5 minutes.

**Limits.** After such a build, an id of the caller's own passes, and applies twice if it is that of the damaged segment. Refusing all such ids would leave
`repair-log` as the only remedy, although the build has lost no write.

**Tests.** `test_write_that_is_repeated_after_a_drop_is_refused`,
`test_request_id_of_a_segment_that_was_damaged_temporarily_applies_once`, the two tests of `test_lost_log_objects.py` that begin with
`test_retry_`, `LogWriterTest`.
