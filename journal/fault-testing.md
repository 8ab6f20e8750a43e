# Checking the guarantees from outside

## Problem

The cluster tests compared each answer with the first answer of its version, in scenarios that each had
one fault. That cannot see a version that is wrong from its first answer, and the faults did not overlap
builds, switches and denials. The checker in `tests/history` was written from the manual and the protos,
without reading the source.

## The oracle

| Option | Verdict |
| --- | --- |
| Exact search | Bounds only recall. A skipped list changes it by less than it varies between queries |
| The first answer of each version | Accepts a version that a faulty build damaged, and any request that was answered once |
| Publish each version again after the faults | The same damaged version, and old versions have expired by then |
| Rebuild each snapshot after the faults and repeat the denials | Chosen. It also checks that faults change no byte of a build |

Three snapshots are reused in rotation, so that the loaded versions have disjoint ids and any number of
builds needs only three reference builds.

The oracle shares every deterministic bug of the engine, so the denylist, the exported ids and recall
are also checked without it. Three mutants of the engine confirmed that both kinds of check are needed:

| Mutant | Schedule | Reported |
| --- | --- | --- |
| List checksums are ignored | `processes` | 18 `exact answer` |
| `min_epoch` is ignored | `network` | 102 `monotonic epoch` |
| A quarter of the denied ids are returned | `clocks` | 2,056 `denylist`, and no `exact answer` |

The first schedules ran with a 1 MiB list cache, which is as large as the test's index and could hide
damaged drives. `processes` now runs without it. They also held each fault for a fixed 2 to 4 s, in which
a build often left no time for a switch; a fault now lasts until the epoch has changed.

## Network faults on one machine

A namespace for each process needs TLS or `allow_insecure`, and a launcher other than `cluster up`.
Userspace proxies need every advertised address rewritten, and cannot lose packets. The test instead runs
the whole cluster on the loopback interface of one private namespace, with a group id for each process,
which nftables turns into a connection mark.

## Deadlines

A node's timeout starts on arrival, so only a client can check a deadline, and on a loaded machine the
recorder's own threads are late. It therefore records its own stalls and subtracts them. At twice as many
runnable threads as cores, outcomes were still seen up to 0.13 s late, so the tests tolerate 1 s, half of
the shortest fault.

## Findings

No run found a wrong answer. Besides the schedules, six runs of about two minutes had up to three
concurrent faults on random processes, and three of them repeatedly deleted all of etcd's data.

| Finding | Cause | Change |
| --- | --- | --- |
| With TLS, 2 of 397 `bench` runs crashed after printing their result | `OPENSSL_cleanup` freed the thread-local state of gRPC's detached threads as they exited | The process exits without exit handlers: 0 of 1,142 |
| `AdminClient.publish` hung when the leader was paused | A 24 h timeout on a channel without keepalive pings | Keepalive pings, as in C++ |
| A raw gRPC query got the undocumented `CANCELLED` after SIGTERM | `grpc::Server::Shutdown` cancels calls that race its GOAWAY frame | Documented, and retried by every client. The checker accepts it only from a raw call whose node is unreachable within 5 s, which is looser than its first rule |
