# A store that is older than the catalog

The catalog protocol keeps the newest record, so after the restore of a backup it kept etcd's, and garbage collection
deleted the restored objects of a dropped index. A store that lags is normal, though: `drop` works during its outage.

Options were compared by reasoning.

## Detection

| Option | Verdict |
| --- | --- |
| Stop whenever the store's record has a version that the catalog lacks | Stops after every leader that dies during a `drop` |
| A counter in the store and in etcd | An etcd write for each change, and lost with etcd, which is when backups are restored |
| Each index record names a state that the store has held | Adopted. Nodes replicate it, and it changes only with the set of versions |

An older record alone is no evidence, because the guarantees cover a restore of only the catalog's objects without an
operator. The manifests must agree with the older record too.

The check precedes every deletion and every replacement of the stored record, so it also covers a leader that keeps
running. It first ran once for each collection, and a test that swapped the store under a paused leader then lost objects
to the collection in progress. It now follows each listing of garbage. It still cannot see a copy that is in progress, or
a swap between itself and the deletion, so the runbook stops the controllers.

A backup that is copied over the store leaves the newest record in place, but brings back older ones. A leader keeps three objects of
a record, and never has more than four, because it deletes any surplus before it writes. The removal of a version takes two records, so a copy
makes at least five. They count as a backup if one lists a deleted version whose manifest is present again. A marker for each collected
version would need one more upload, and has to expire.

The leader's own three records may list versions that await the collection, so [the others are tried first](bugs/restore-revives-dropped-successor.md).

Nothing shows a copy in progress. Until its catalog objects arrive, its objects look like the late output of a worker, and a copy can pause for
longer than any delay of the collection. The leaders therefore [delete each thing only once](bugs/new-leader-deletes-copied-backup.md): a build whose version is gone, the segments below one start
marker, and the denylists before one revision. What reappears stays until the next deletion there. The cost is that a worker which outlives its build's version
leaves its output until the record expires.

Two suspected gaps did not reproduce, in two runs each: a restore after the leader was killed as soon as `drop` returned, and a backup that five
copies had accumulated in one directory. A drop that never reached the store still looks like a store that lags.

### What no leader can protect

Let the store and the backup both have the object X, and let the copy skip what exists, as `rsync` and `aws s3 sync` do. It reads X's metadata, moves on, and may pause
for any time. Then X's version expires, or its log is trimmed. Until then nobody has written to the store, so the leader has the inputs of a run without a copy, in which it must
delete X eventually. The copy then ends without X. Only a leader that never deletes, or an operator who announces the copy, avoids that, and stopping the
controllers is that announcement.

A copy that overwrites X changes its modification time. A rule on that was not built: it misses the tools above, and every migration of a store would
stop the collection. A leader also repeats a deletion if etcd has lost or refused its record, and when a build's record expires. In all of these cases the
backup itself is intact, `adopt-store` names what is missing, and the copy can be repeated.

## Resolution

Emptying etcd and the state directories would make the backup the newest catalog, but loses the denials since the backup.
`adopt-store` instead edits the current records, and keeps their denylists. An index that was dropped has lost its
denylist, and may have been dropped on purpose, so it returns unpublished.

I first left the logs to `repair-log`. The publication of the backup's version was then refused, because its log had a gap.
`adopt-store` therefore repairs the logs first.
