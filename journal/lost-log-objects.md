# Lost objects of a write log

In 0.5.0 only RAM had a second record of a log's head. The remedy for a lost end was to restart every process, so that
nobody remembered it. Independent tests showed both outcomes of that: revisions below a version's base revision were
assigned again, and those writes were skipped; or nodes reported the base revision, and writes stayed refused for good.

Options without a figure were rejected by reasoning and not built.

## The second record

| Option | Undetected | Cost | Verdict |
| --- | --- | --- | --- |
| Write the head to etcd before each acknowledgement | Nothing | An etcd commit in every write. By arithmetic, 300 indexes at 20 commits a second add 5 GB to an hour of etcd's history | Rejected |
| A second object in the store | A restore of the whole store | Twice the uploads | Rejected |
| The acknowledging node saves the revision in its state directory | A loss if another node takes a write before that one returns | An `fdatasync` in every write | Rejected |
| Jump the revisions in every term | Every loss, although nothing is reused | Revisions change without writes | Rejected |
| One etcd key for each index, twice a second | 0.5 s | About 1 GB in three hours for 300 active indexes | Rejected |
| One etcd key for all, twice a second, at most 8 KiB/s | 0.5 s up to 250 logs, 2 s at 1,000 | At most 90 MB in three hours | Adopted |

The interval matters only if the leader and every node are killed within it, and the object is then lost. A leader that
shuts down writes the key, and a new leader waits up to 2 s for the nodes' reports. A starting node reads the key too, or
it would answer from the shortened log until the leader objects.

No asynchronous record closes that interval: the store without its last segment, an etcd that lags and restarted nodes are exactly the state
of a cluster that never got the write. Recording the head before the acknowledgement only within the 8 KiB/s would protect rarely written logs, but not the busy
ones that nearly always have a write in the last 0.5 s. It was not built. Detection would not bring the write back either.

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
