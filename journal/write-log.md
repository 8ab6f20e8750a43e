# The write log

Writes must be durable, ordered and applied once, on a directory and on S3, and a dead node must not delay them. The
catalog cannot carry them: one denied id takes 51 ms, and 5.5 s after a node has died.

Options without a figure were rejected by reasoning and not built.

## Fencing after trimming

A segment is committed by creating its key if absent. That stops fencing once trimming deletes the key: a leader that was
paused creates it again, and acknowledges a write that nobody will read.

| Option | Cost | Verdict |
| --- | --- | --- |
| Keep an empty object for every trimmed key | Millions of objects a day | Rejected |
| Delete only 30 s after a marker, and check only after a slow commit | No request under load | Rejected: a pause that the clock misses would lose an acknowledged write |
| After a commit, check that the preceding segment exists | One request | Wrong: a delayed request can create that one again too |
| After a commit, list the newest start marker | One request | Adopted |

My first design checked only in the writer. A paused reader can read the recreated segment as well. A checksum chain does
not help, since that segment has the right predecessor. Readers therefore check the marker after each batch.

I expected the extra request to be nearly free. On local MinIO it is. With 30 ms added to each request, the median
acknowledgement is 193 ms, of which the check explains about 45 by arithmetic. Running it beside the next commit would
save 15 of those, and was not built.

## Keys

Keys are complemented revisions, so one listing of one key finds the end of the log, and a gap cannot be taken for it.
Probing the next key would be cheaper, but cannot tell a missing segment from the end.

Reading one segment at a time takes three requests, and writing it two, so such a reader would never catch up. Readers list up
to 1,000 keys and read 16 at once.

## Request ids across leaders

| Option | A new leader reads | Each call is stored |
| --- | --- | --- |
| Read all recent segments | Up to 262,144 objects | Once |
| Every segment has the whole window | 1 object | In up to 6 MB a segment |
| A Fenwick tree over the revisions | At most 19 objects | About 10 times 24 bytes. Adopted |

Start markers hold the window too. Otherwise a retry after a compaction would be applied again.

## Freshness

A leader cannot simply vouch for its own head: until it writes, its predecessor is not fenced. An empty record at the
start of each term would fence it, at one upload for each index, and with revisions that change without writes. Instead a
leader acknowledges only within 4 s of a confirmation by etcd, and its successor reads each log once more after 5.5 s. By
itself, that stops the queries of indexes with writes if the leader changes during an outage of the store.

| Option for that case | Verdict |
| --- | --- |
| Vouch for the head in etcd | Wrong: it can lack the last 0.5 s |
| Mark that head as final when the leader is idle, and remove the mark before the next write | An etcd commit in the first write after each pause. A leader of 0.5.0 or an etcd snapshot leaves a false mark |
| The highest revision of a quorum of nodes | Wrong: an acknowledgement waits for no node |
| The highest revision of all nodes | Adopted. A writer receives its acknowledgement through a node, so that node knows it |

A node that is down may have been the only one to know a write, so queries are then still refused.

Nodes first read the store only after 3 s without the leader. A leader that dies after sending a segment to some nodes
then left the others refusing that revision for so long. They now read it as soon as a poll fails.

## Measurements

All ran on three cores of an overloaded VM. `log_benchmark`, one run, in ms:

| | Directory | MinIO |
| --- | --- | --- |
| The store's own conditional write of 100 rows (52 KB) | 2.1 | 7.5 |
| A commit of 100 rows | 3.6 | 7.4 |
| The store's own write of 10,000 rows (5.2 MB) | 19 | 45 |
| A commit of 10,000 rows | 11 | 41 |
| Replay of 1,023 segments of 100 rows | 29 | 596 |
| A new leader's recovery of that log | 8 | 46 |

A commit is within the noise of the bare write, which is the roofline: 240,000 rows/s for one index on MinIO, and 11 ms
for an acknowledgement with group commit. Replay is 12 times as fast as writing.

The cluster's figures are in `docs/internals/write-log.md`. Its best medians of 33 to 58 ms are three to five times that roofline, with
all processes competing for the three cores. The runs at a load average over 120 miss the goal of 140 ms in four of six
cases, and that of 1 s in one. They also used a later build and a smaller index, so they do not show that the load alone is the
cause. No idle machine was measured.

The controller took 14 s of CPU in a run of 30 s at 100 calls/s. A profile had 41% in the kernel, mostly context switches,
and no function of its own above 1%. One run each: calls of one row reached 1,800/s from Python, and 100,000 offered
upserts/s were accepted at 46,000/s, without a refused query.

## Checks

- The simulation kept its invariants for 3,000 seeds: 210,129 acknowledged calls, 39,868 of them repetitions, and 661
  recreated keys. It found each of eight planted bugs within 20 seeds. Those act on the store's responses, so five checks
  were also deleted from the source, one at a time: the term, both marker checks, the refresh before a refusal, and the
  marker in the search for the head. Each failed within 20 seeds.
- `log_segment_fuzzer` ran 6.7 million inputs in 5 minutes without a finding.
- The tests of the leader, the client and the follower passed three times under TSan. The node's front end was not in them.
- The limit of 64 MiB first depended on the caller's role alone. Without tokens that raised it for every method, which
  `test_long_id_lists.py` noticed. Over gRPC it now also depends on the method.

## The rules in detail

These are the rules of release 0.5.0.

Segments and markers also store the hashes of recent request ids. A new leader recovers all of them from at most
19 objects (`writelog/request_history.h`).

### Freshness

A node answers only if it has applied the log's head as of a time in the last 9 s, on `CLOCK_BOOTTIME`. It has two
sources for that head.

| Source | Why no later write can have been acknowledged |
| --- | --- |
| The leader's response to a poll | The response states when etcd last confirmed the leader, so no successor existed then. A leader acknowledges writes for only 4 s after such a confirmation, and this one has read the log 5.5 s or more into its term, so it knows those of its predecessors |
| The store, if the leader has given no such time for 3 s | The first key of a listing is the newest segment, also if earlier ones are missing |

One poll covers all indexes, and returns only what has changed, or nothing after half a second. An idle index causes no
traffic while there is a leader. Each poll also reports the indexes for which the node has no memory left, or over 0.2 s
of records to apply. The leader refuses writes to the former, and delays those to the latter.

### Simulation

`writelog/testing/log_simulation.cc` runs three leaders, two trimmers and two readers on one log, with the real code and
a seeded schedule. It injects pauses around every request, outages, lost responses, repeated and delayed requests, and
repeated calls. It checks that every acknowledged call is in the log once, and that readers receive exactly the log. It
must also find each of eight planted bugs. For a longer search:

```sh
FLASHVEC_SIMULATION_SEEDS=10000 out/release/bin/writelog_test --gtest_filter='LogSimulation*'
```

`tests/test_write_log.py` checks the answers of a real cluster against the acknowledged writes while processes and the
store fail.

The leader refuses the writes of an index that uses eight times what is free of a node's `node.write_memory_mb`. A version ignores written vectors of
another dimension, and takes an attribute value of another type for null.

## Latency on a busy machine

`python -m benchmarks.write_latency upsert`, or `update --rate 50000`, on three nodes with 128 dimensions and 100 rows a
call, for 30 s. The cluster, MinIO and the client shared three cores of a 32-core AMD EPYC VM that was overloaded by other
work, so these are upper bounds. A range covers three runs.

| Store | Rows/s | Load average of the VM | Median acknowledgement | 99.9% visible on every node |
| --- | --- | --- | --- | --- |
| MinIO | 10,000 upserts | 84 to 111 | 49 to 58 ms | 226 to 491 ms |
| MinIO | 50,000 updates | 58 to 117 | 33 to 48 ms | 134 to 239 ms |
| MinIO | 10,000 upserts | 129 to 161 | 117 to 194 ms | 904 to 1,044 ms |
| MinIO | 50,000 updates | 139 to 171 | 88 to 169 ms | 444 to 893 ms |
| A directory | 10,000 upserts | 83 | 35 ms | 191 ms |
| MinIO with 30 ms added to each request | 10,000 upserts | 62 | 193 ms | 1,106 ms |
| The same | 10,000 upserts | 145 | 300 ms | 1,536 ms |

A commit is two requests in sequence, and a call waits for half of the previous commit on average. With a distant store, an
acknowledgement therefore takes at least three of its round trips.
