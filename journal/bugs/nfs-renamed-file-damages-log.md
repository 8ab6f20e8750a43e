# On NFS, each write briefly looked like a damaged log

**Found by** an independent test of external systems (a model), with a mock of the NFS client.

**How it showed.** 1% to 7% of `get_revision` calls failed with `DATA_LOSS`. After a crash of the leader's machine, the
index refused everything.

**Cause.** The temporary file was unlinked while it was open, so the client renamed it to `.nfsNNNN`, which a listing of
the log reported as a foreign object.

**Fix.** The file is closed first, and listings skip such names, which a reader of a trimmed segment can also cause.

**Cost.** None.

**Tests.** `LogRepairTest.AFileThatNfsHasRenamedIsNoDamage`.
