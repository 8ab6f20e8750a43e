# Lost objects of a write log

In 0.5.0 only RAM had a second record of a log's head. The remedy for a lost end was to restart every process, so that
nobody remembered it. Independent tests showed both outcomes of that: revisions below a version's base revision were
assigned again, and those writes were skipped; or nodes reported the base revision, and writes stayed refused for good.

Options without a figure were rejected by reasoning and not built.

## The second record

| Option | Undetected | Cost | Verdict |
| --- | --- | --- | --- |
| Write the head to etcd before each acknowledgement | Nothing | An etcd commit in every write. By arithmetic, 300 indexes at 20 commits a second add 5 GB to an hour of etcd's history | Adopted later, within a limit |
| A second object in the store | A restore of the whole store | Twice the uploads | Rejected |
| The acknowledging node saves the revision in its state directory | A loss if another node takes a write before that one returns | An `fdatasync` in every write | Adopted later |
| Jump the revisions in every term | Every loss, although nothing is reused | Revisions change without writes | Rejected |
| One etcd key for each index, twice a second | 0.5 s | About 1 GB in three hours for 300 active indexes | Rejected |
| One etcd key for all, twice a second, at most 8 KiB/s | 0.5 s up to 250 logs, 2 s at 1,000 | At most 90 MB in three hours | Adopted |

A leader that shuts down writes the key, and a new leader waits up to 2 s for the nodes' reports. A starting node reads the key too, or
it would answer from the shortened log until the leader objects.

### Recording the head before the acknowledgement

No asynchronous record closes its interval: the store without its last segment, an etcd that lags and restarted nodes are exactly the state
of a cluster that never got the write. The first and the third option were therefore built after all.

One node, a store and etcd on one virtual disk, and deletes of one row from Python, for 3 s. Each cell has three alternating runs on three cores
of a machine with a load average of 190, so small differences are noise.

| Record before the acknowledgement | One caller: median ms | Calls/s | 32 callers: median ms | Calls/s |
| --- | --- | --- | --- | --- |
| None | 4.5, 3.3, 2.6 | 201, 257, 370 | 11.5, 10.0, 8.5 | 2,653, 2,965, 3,583 |
| etcd | 3.6, 3.6, 3.5 | 237, 237, 248 | 11.3, 10.7, 12.5 | 2,629, 2,863, 2,378 |
| The acknowledging node's file | 3.5, 3.0, 3.5 | 244, 306, 218 | 12.9, 8.8, 9.5 | 2,145, 3,414, 3,005 |
| **Both** | 7.4, 3.7, 6.7 | 124, 241, 140 | 12.0, 10.9, 13.3 | 2,516, 2,751, 2,205 |

Neither suffices alone. The file counts only once its node has loaded the index again, and etcd can be lost. etcd also grew by about 90 bytes for each
record, at 240 records a second. Without a limit, one such log would add 230 MB to three hours of history, and 300 logs in the value some 10 GB, so the
8 KiB/s stay. They now allow a burst of ten minutes, and a call beyond them does not wait. Delaying it instead would hold each write of 250 busy logs for 0.5 s.

The file's slots are overwritten in place, which takes one `fdatasync`, whereas replacing the file takes two `fsync`s. Neither record can fail a
write, so a full etcd or a node's broken disk changes no outcome.

### What no protocol detects

Let the store lose the last segment, after the leader and every node that has seen it have stopped. Let etcd lack the head, and let the acknowledging node be down
or have lost its file. Compare a run in which the leader was killed just before it created that segment. Every process that now runs, and every disk that it can
read, has the same state in both. The second run must accept writes, since a dead minority blocks none, and so does the first.

More records only lengthen the list of what must be lost together. etcd lacks the head if it has lost its data, or if the write was beyond the limit above, or etcd stalled, and the leader was killed
before the next record. A node that returns with its file before the log has reached that revision again still shows the loss.

Base revisions and reports are only lower bounds. My first design took them for the head: a missing log then looked like
one that the served version had merged completely. Without a recorded head, only `repair-log` continues.

## Giving up writes

| Option | Verdict |
| --- | --- |
| Trim up to the damage | Gives up every earlier write too, and needs a new build first |
| List the gaps in the catalog | Workers and `verify` read the log without the catalog |
| Gap objects under their own keys | Every reader needs a second listing, and a restored segment makes nodes differ |
| Replace each lost segment by one without writes | Adopted. Its extent follows from its neighbors, so a former leader's late write changes nothing |

Running nodes can hold writes that restarted ones cannot read, and would answer differently at one revision. A repair
therefore ends with a segment that makes every earlier subscription start again. It first listed the gaps, which a reader
had to have passed; a segment that an operator copied back then made readers restart forever. A subscription now
compares that segment with the head that it knew at its start.

Intact segments have copies of the lost calls' request ids. A list of the gaps in every later segment would filter them,
but that segment instead retracts each id with a newer entry, which is copied and expires like any other.

The log's end needs no consent if every served version has merged it. The leader then continues above it and leaves the
gap, so older versions still fail to load. This is also how a build of a current export repairs a log.
