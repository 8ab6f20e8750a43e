# A write applied twice after a drop, or beside a damaged segment

**Found by** an independent test (a model).

**Symptom.** A delete with the caller's own request id applied again to the index that replaced a dropped one. It also
applied again if its segment was damaged when a leader started, even after the object was restored.

**Cause.** A drop discarded the request ids. A new leader skipped the ids of a damaged segment, and its own segments
then claimed to have all ids of that range.

**Fix.** The start marker of a dropped log keeps the ids, and a call with the same id and contents is refused, as for
[denials](repeated-denial-after-drop.md). A leader remembers what it has skipped, leaves that range out of its copies,
and reads it again before each commit. Meanwhile it refuses unknown ids that may be as old as that segment, until the object is restored,
or `repair-log` gives it up.

**Cost.** 40 bytes for each remembered call of a dropped index. During such damage, each commit takes about three more
requests to the store, and writes with the caller's own ids are refused, as are the later calls of a file. A generated id passes if it states a later time than the next write.

A second test repeated a call from a client whose clock was ahead, and one whose segment a build from files had replaced. Each segment now has the
latest time that any id has stated, which bounds the skipped ids exactly, and a build no longer admits generated ids below that bound.
A test of that showed that one id from a day ahead then refused all writes for a day, so an id counts with at most the tolerated 5 minutes.

An id of the caller's own still passed after such a build, and any id passed once the log had continued beyond a lost end. Both applied twice. The id of a lost
call is nowhere, so a leader cannot tell its repetition from a new call, and must refuse both or neither. It now refuses them for the 15 minutes that
an id is remembered, counted from the next write or from the continuation. The lost ids then expire like any others. `repair-log` ends the refusals at once.

**Limits.** That refusal also applies to the later calls of a file, after a build has repaired the log or the store was replaced. A lost end has no record of the times that its ids
stated, so a generated id passes if its client's clock was ahead by more than the time until the continuation. A `write_retention_s` below 15 minutes can trim the damage, and so end the
refusals, earlier.

**Tests.** `test_write_that_is_repeated_after_a_drop_is_refused`,
`test_request_id_of_a_segment_that_was_damaged_temporarily_applies_once`, the two tests of `test_lost_log_objects.py` that begin with
`test_retry_`, `test_build_of_a_current_export_loses_no_write`, `LogWriterTest`, `LogRepairTest`.
