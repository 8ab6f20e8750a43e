# Limits of etcd, S3, gRPC and io_uring

The tests run against real etcd and MinIO, but with small data on a healthy machine, so they reach
none of these systems' limits. The code was therefore read against the source of Arrow 24.0.0
(`s3fs.cc`), gRPC (`server.cc`, `server_auth_filter.cc`) and etcd's table of error codes.

## Mismatches

| Assumption | Fact | Consequence | Change |
| --- | --- | --- | --- |
| An index record always fits a transaction | etcd refuses requests above 1.5 MiB, and every model tag keeps up to five versions forever | With enough tags or shards, every change of that index would fail, including a rollback | A new version needs the record plus 256 bytes per shard to fit 1 MiB. `unpublish --delete-versions` frees a tag |
| etcd's `RESOURCE_EXHAUSTED` is final | It means "too many requests" from a lagging member, or a full database | A finished build failed at its registration | It is retried. The client checks the size of a transaction itself |
| An object may have any size | Arrow uploads parts of 10 MiB, and S3 accepts 10,000 | A task would fail eight times with a retryable error, late in the build | The first stage estimates the largest output and refuses the build. The writer checks the true size |
| gRPC enforces `max_receive_message_length` on the length prefix | It buffers the whole message first (grpc/grpc#43012), and runs the handler after that | A caller without a token could fill the 128 MiB quota, and gRPC then closed other connections | An `AuthMetadataProcessor` checks the token on the headers. The Python client refuses to send more than 16 MiB |
| A read of `asio::ssl::stream` returns all available input | It returns one TLS record | An overloaded node answered almost nothing in time | [TLS on memory buffers](transport.md#one-tls-record-per-turn) |

Two tests fill a real etcd up to a small quota: a write is `UNAVAILABLE`, and a running build is
published once the space is reclaimed. The test of the S3 limit lowers it to 10 bytes. Writing it showed that
a `Commit` after a refused `Append` would have stored the truncated object. No caller did that.

A request of 512 MiB without a token now raises a node's peak memory by less than 64 MiB, which
`test_security.py` checks. A caller with a token, or of the health or reflection service, can still
fill the quota. Closing that needs handlers that never read their request, in place of gRPC's own
health and reflection services, or a gRPC release that checks the prefix.

A rebuild after drift had a related flaw. It made the drifted version the rollback version, so both
loaded versions had the same input, although bad input is one cause of drift. It now leaves the
rollback version in place, and can replace only the version that it rebuilds.

## Assumptions that held

| System | Checked |
| --- | --- |
| etcd | 102 conditions and 103 writes at most, of 128. Paged reads are pinned to one revision. A cancelled or broken watch restarts from a snapshot. A lease counts from the time of its request |
| Arrow on S3 | Listings follow continuation tokens. Deletions recreate the parent's marker object, and the last deletion of a build removes those with its prefix. A short response is not reported, but every range has a checksum |
| io_uring | The reads in flight never exceed the submission queue, so the completion queue cannot overflow. A short or failed read is a damaged list. A low `RLIMIT_MEMLOCK` only loses the registered buffers |
| systemd | `systemd-analyze verify` accepts all six units. The commands of docs/guides/deployment.md and every `ExecStart` line ran on one host as the user `flashvec`, with TLS and MinIO, in reverse order of their dependencies. They have not run under systemd itself, so its `Protect*` settings are untested |

## Tasks that hold the router

At 200 billion vectors the router tasks need an estimated 80 GiB, and one memory limit applied to all
tasks, so every thread of 1,000 workers had to have that much. The options were:

| Option | Assessment |
| --- | --- |
| Build and load the router in sections | Removes the need, but calibration would no longer run the serving code's router |
| A memory size for each worker, and accounting in bytes | One more setting, whose default could stall builds that run today |
| A task reserves several threads of one worker | Chosen. Workers already promise a fixed amount for each thread, and only builds that were refused before behave differently |

The first stage refuses the build if no worker was large enough at its start. A large task can wait
behind the small tasks of concurrent builds, since nothing drains a worker for it. No build of that
size has run: the scheduling is covered by unit tests, and by one small build with an inflated estimate.

## Intermediate objects stay until the build ends

At 100 million vectors of 64 dimensions they take 215 GB. Deleting each stage's output once its
readers have committed would lower the peak at 200 billion vectors from an estimated 2,650 bytes per
vector to about 1,200: the clustered vectors and two passes of spill proposals. It was not built:

- A damaged output is repaired today by running one task again. Without its inputs, the repair would
  repeat every earlier stage, since a shuffle task depends on up to 128 others.
- The peak is at the end of `pack`. The only outputs that are dead by then, those of `assign` and its
  shuffle passes, share their objects with the exact neighbors and with the summaries that a new
  leader plans from.
- The saving is about 290 TB for a few hours a day, against 375 TB that the five retained versions
  occupy all day.

## Input variants

Samples were rewritten with other line endings, encodings, separators, quoting and number formats.
None was misread.

| Input | Variants | Rejected |
| --- | --- | --- |
| JSON Lines | 44 | 12, none of them valid JSON Lines of vectors with integer ids |
| Configuration | 28 | 9, all invalid TOML or invalid values |
| Trace | 43 | 31 by the hand-written parser, among them quoted fields and another column order. Arrow's CSV reader replaced it |

The fuzzer of the routing formats ran for the first time: 14 million inputs in 10 minutes, with no
finding. After the `FVR2` header was added, its round-trip check failed on `FVR1` input, which is
rewritten with the new header. It now expects that, and ran 3 million more inputs without a finding.

Reading the code found the one silent loss: a directory scan skipped `part-1.jsonl.gz` like any
unknown file, and built the index from the other parts. That is now an error.

Using the product found three more silent cases. They are warnings, because each can be intended and an
error would stop builds that work: parts named `000001_0` or `b.pq` in a directory were skipped, a table
whose ids were in `item_id` got row indices, and a `--queries` file of under 300 rows was ignored.

## Frozen answers of format 2

The first fixture had overlap and a skipped share of 0.05, and still passed with either skip rule
disabled: with few, large partitions, no query's lists were in a skipped group. The committed one has 34
partitions in six shards. Its test fails under each of four mutations of `shard_map.cc`: no home rule,
always the home alone, no skipping beyond the home, and no home penalties.

## etcd returning to a snapshot

Nodes ignored an older index record but accepted their peers' older node records, which list none of
the served version's shards. They refused queries for about 0.1 s, until every peer had registered
again. etcd's revisions cannot order the records, because they start again from the snapshot's, so a
node now counts the changes of its own. That left the usual case, a snapshot from before a rolling
restart, with refusals in 4 of 4 runs. Continuing the count across processes would make peers ignore a
node that starts while etcd is behind, and start times would need agreeing clocks. A record therefore
lists the last 32 processes that it has replaced.

A new leader also answered commands from the snapshot's records for the half second before its restore,
and acknowledged a publication that the restore then replaced. Changes now wait for the restore, and
the placement loop for its first attempt. `rollback` and reads must work without the store, so they wait
only for that attempt, and after a failed one are refused if a node reports a later epoch than etcd has.
Arrow lists a missing directory as empty, which passed for a store without backups; that is now an error.

A snapshot can hold the running leader's own key, so etcd accepts its fence. At first the catalog editor
compared revisions and the term loop polled it each second, which left build writes unchecked. Now
`EtcdClient` compares each read and commit with the highest revision that it had seen when it sent the
request; the highest at the response would mistake reordered responses for a restore. A lower revision
invalidates every earlier fence. Reads still succeed, because nodes and the next term need them. etcd
cannot make a write conditional on its global revision, so a write that itself reveals the snapshot is
applied, and reported as `UNAVAILABLE`.

That missed a snapshot with a higher revision, which was thought unlikely. The check of the guarantees produced
one by emptying etcd and later restoring a snapshot from before that, and the leader answered from it for 0.5 s.
The catalog editor now also compares each index's `change_count` with its watched copy (c7467ed): 24 and 44 stale
replies in the reproduction became 0. Checking the fence after each read would cost a round trip, and would miss a
snapshot that holds the leader's key.

## Limits of the listeners

| Limit | Value | When exceeded |
| --- | --- | --- |
| Request size | 16 MiB; without a token, 523 bytes or 16 KiB for gRPC | `RESOURCE_EXHAUSTED` |
| Requests of one `StreamDenylistUpdate`, which needs the admin token | 77 MiB in all; they count as incomplete until the call ends | `RESOURCE_EXHAUSTED` |
| Nested messages and short strings in a request | 32,768 | `INVALID_ARGUMENT` |
| Connections | Node: 36,864, and 12,288 more for the cluster token. Controller: 50,000 | An old connection that has presented no token is closed. If there is none, the new one is closed or gets `UNAVAILABLE`. The log has a warning |
| HTTP/1.1 headers on a node | 32 KiB | Status 400, and the connection is closed |
| A controller's metrics and status page | 256 connections, 32 KiB of headers, and 10 s each for the request and the response | The connection is closed; at the limit of connections, the oldest one that waits for its client |
| Time for the handshake | 5 s | The connection is closed |
| Unanswered calls on one connection | 16,384 | `RESOURCE_EXHAUSTED` |
| Health and reflection calls | 32 on one connection; 1,024 in all, besides the first two of each connection | `RESOURCE_EXHAUSTED` |
| Open reflection streams | About 30 with a token, and as many without | `RESOURCE_EXHAUSTED` |
| Incomplete requests | 128 MiB for each role; a native request counts from 256 KiB | `RESOURCE_EXHAUSTED` |
| Unread replies | 64 MiB for each connection, or 256 MiB on a controller; without a token, 256 KiB | The connection is closed |

Each connection needs a file descriptor; a process raises its soft limit to the hard limit. Below 65,536
descriptors, the limits on connections shrink.
