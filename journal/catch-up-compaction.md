# Compacting a version before it is loaded

## Problem

A build merges the writes up to its start, and nodes must hold all later ones in RAM. At 10,000 upserts/s of 128
dimensions into one shard, the default 4 GiB last nine minutes, and a daily build takes hours. Release 0.5.0 hid this,
because compactions waited for the build and writes were then refused.

## Options

These were compared by their consequences. Only the chosen ones were built.

| Where the publication waits | Consequence |
| --- | --- |
| As the tag's pending version | Compactions wait for a pending version, so the served one would fill the RAM again |
| In a new slot of the tag, which the compactor advances | It outlives the call, but a leader of 0.5.0 ignores the slot and reports the build as published |
| In the build's runner, or in the `Publish` call | Chosen. Both are repeated after a change of leader, and find the running compaction. An interrupted `publish` must be repeated |

| When to compact | Consequence |
| --- | --- |
| After the nodes have refused the version | The attempt fills their budget, and so refuses writes |
| If its base revision is below that of the served version | `publish` of yesterday's build would rewrite every row for five writes |
| If the log's bytes exceed a limit | A deleted id takes 8 bytes in the log and 25 on every node; an upsert is only on the nodes of one shard |
| If an estimate from the log exceeds a third of the budget | Chosen. The listing gives the exact bytes, and segments are sampled by their size |

Sampling by revision would need no listing, but misses one bulk load among many small calls. A third is the share at which
a loaded version is compacted, so the compaction was due anyway, and the estimate may be too low by a factor of 3.

The share of changed rows is no trigger here. Under sustained writes it is always exceeded, so every publication would
wait for all four compactions. The new version's queries may therefore be slow until its first ordinary compaction ends.

## Corrections

A recalibration used to cancel the compaction of its version and block the next, which refuses writes if it is slow. It now
runs beside them and replaces whichever compaction is served. That returns to older lists, so the same rule applies: it is
compacted first if it lacks too many writes, and a compaction keeps its probe model.
