# A store that the write log had filled was never trimmed

**Found by** independent tests of writes and of operations (models).

**How it showed.** Writes failed with `No space left on device` although a quarter of the store was expired segments.

**Cause.** Trimming must create a start marker before it frees a key, and the marker needs space.

**Fix.** If the marker cannot be created, the expired segments are first replaced by empty objects. That frees their bytes
and keeps their keys, which fence former leaders. A reserve would have taken several MB for each index.

**Cost.** One more request for each expired segment in that case. A store that also refuses an empty object, as one without
free inodes does, still needs an operator. If the marker fails again, the request ids of those segments are forgotten.

**Tests.** `LogRepairTest.TrimmingFreesAFullStore`.
