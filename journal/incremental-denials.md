# Denials that depend on neither the denylist nor the other indexes

## Problem

In 0.4.0 a denial rewrote the whole denylist under one lock for all indexes. It took 33 ms with a short list and 309 ms with
990,000 ids. Beside 32 callers, which got 3.4 denials/s, another index waited 10 s. With 300 indexes it took 125 ms.

## Steps

`benchmarks.control_plane denials long-denylist`, with three nodes. All processes shared two cores of a machine with a load
average of 100 to 150, except in the first row's figures for two indexes. One run each, so only large differences count.

| Step | Indexes | Median ms | With 990,000 ids | CPU ms: controller, node | Another index beside 32 callers |
| --- | --- | --- | --- | --- | --- |
| Recent ids in the record, a lock for each index, reads of one record, digests | 2 | 18 | 118 | | 40 ms |
| The same | 1,000 | 245 | | | |
| The leader keeps the stored ids and merges in the background; versions as differences; the store lists one record | 1,000 | 180 | 200 | 72, 78 | 843 ms |
| Nodes update one index of their view and save only the changed records; no placement pass | 1,000 | 50 | 56 | 23, 17 | 411 ms |

The first step still read, hashed and copied the 8 MB object for each denial, and rewrote it in every 257th. The wrong guess was
that the messages were the cost with many indexes. A profile showed 46% of a node's time in rebuilding its view and 33% in writing its
catalog file. [docs/benchmarks.md](../docs/benchmarks.md#control-plane) has the figures of an idle machine.

## A hole in the first step

Recent ids were a new field, guarded by the nodes' format. A controller of 0.4.0 that became the leader again ignored it. On
real processes, its `allow` exited with 0 and changed nothing, and its `drop` left the ids denied in the next index of that name.
Nodes of 0.4.0 would have served them after a complete downgrade.

A record with recent ids now has a missing object in the old field. The same `allow` fails and names release 0.5.0, and the
`drop` removes the ids. A check of all controllers' releases was rejected, because one that is down cannot be asked.

Writes had the same hole. A node of 0.4.0 was down during the upgrade and the first write, and returned after a rollback to
a version of format 4. It served that version without the writes, including a deleted row. The first write now sets the same
missing object, and that node refuses the index.

## Consequences of the higher rate

| Effect | Rule | Rejected |
| --- | --- | --- |
| The log of 1,000 request ids lasts for seconds, and a client retries for 30 | An evicted id becomes an etcd key for 10 minutes, in the same transaction | A longer log, which every change copies; a rate of 1,000 in each retry period |
| Each denial adds up to 20 KB to etcd's history, whose default quota is 2 GiB | After 300 MB, denials add at most 0.5 MB/s | A shorter log, which would not survive the loss of etcd |
| A placement pass loses its compare-and-swap to every denial, so a publication starves | The write is repeated on top of the denials | A lock for the whole pass |

The last two follow from arithmetic and from reading; neither was observed.

## The rules in detail

These are the rules of release 0.5.0.

The denied ids of an index are those of one object in the store, and up to 1,024 recent ones in its record. Above 256, the
leader merges them into a new object in the background. Nodes load an object before it takes effect.

A command writes the object itself if it denies over 256 ids, or allows an id of the object, or if the index has a version
from before 0.5.0. To an earlier release, a record with recent ids names a missing object, so it neither serves nor edits
that denylist.

Answers still have k results. A large change goes through the object store; if half of the nodes
cannot load it, the command fails and changes nothing. Remove ids with `allow` once no loaded version contains them.
After about 15,000 commands in quick succession, a cluster takes about 25 a second, so that etcd's history does not fill its
quota. Put many ids in one command instead.

If the store loses the denylist, the controller restores it from a node. If every copy is lost, the index refuses
queries, because the denied ids are unknown. Restore the object that `deny` names, or pass the complete list with
`flashvec deny INDEX --ids FILE --replace-lost-denylist`. Ids outside that list are then served again, and all versions stay.
While a copy exists, the option has no effect.
