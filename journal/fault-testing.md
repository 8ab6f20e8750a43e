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

## On 17 machines

Eight nodes (4 cores, 2 serving threads, unthrottled drive files, list cache on), three control hosts, four
workers, MinIO and a client, all VMs with a round trip of a few milliseconds. They were deployed from
`docs/deployment.md` with TLS and tokens, but without systemd. That page gave every host an etcd member and
the admin token, and now has a host list for each role. The network rules out the 20 ms service level, so
the deadline here is 100 ms and the mean limit 30 ms. Ten-second trials on 1M vectors held that at 3,000
queries/s and narrowly missed it at 4,000.

Commit 448814b ran 335 s of faults under 3,500 queries/s from `bench`, on snapshots of 250,000 vectors: those
of the three schedules, and a slow disk, an unreachable store, clock steps of up to 10 minutes, and power
loss of single hosts, all workers, all control hosts and finally all nodes and control hosts together. The
130,866 recorded answers, 34,307 errors, 7 builds and 14 other operations had no violation, at a deadline
tolerance of 0.1 s. Two faults kept costing queries for as long as they lasted:

| Fault of one node | Refused by `bench` |
| --- | --- |
| Its packets to other nodes are lost, but clients reach it | About 4% |
| Its disk is limited to 50 operations/s | About 6% |

A second deployment, of commit 9f24194, ran another 105 s with another seed: 47,381 answers, 10,623 errors
and no violation. Offered 15,000 queries/s for 6 s, it answered 4,932 per second within the deadline.

At 2,700 queries/s on the first deployment, three trials each:

| Event | Result | Target |
| --- | --- | --- |
| SIGKILL of a node | 0.03%, 0.08% and 0.02% of the next 10 s refused | 0.1% |
| Pause of a node | 0.16%, 0% and 0.16% | 0.1%: missed twice |
| Loading and switching 250,000 vectors | p99.9 up 24%, 121% and 2%; 0, 20 and 0 refused | 20% and 0: missed twice |

[failure-detection.md](failure-detection.md) and [publication.md](publication.md) continue from here.
The refusals after a pause were spread over the 10 s, so they come from the tail latency of the seven
remaining nodes rather than from detection. The switch windows hold only 3,700 to 6,900 queries.

TLS costs about 16% of the saturation rate. Two clusters on the same machines, measured alternately, answered
5,125, 5,424 and 5,356 queries/s with it, and 6,205, 6,141 and 6,709 without.

## With overlapping shards and client routing

Eight nodes (2 cores, 2 serving threads, reference drives, a 16 MiB list cache), three control hosts,
three workers, one SeaweedFS host and two clients, all VMs, without TLS. Snapshots have 300,000 vectors.

`tests/history` repeats 64 requests, and has no `reshard`, `allow` or `exclude_ids`. Its C++ clients live
for 32 queries, too few for a hot spot. So a second recorder, a script that is not in the repository, ran
beside it on another index with those operations, 896 queries and 3,000 queries per C++ client. For 20 s
of every 40 s, it and `bench` sent only one region's queries. Its oracle is each version, published again
after the faults with each denylist. It also checks count, order and exclusions without an oracle.

Each run had the faults of the three schedules on separate machines, with wall clocks stepped by up to two
days, a paused store, and power loss of one node, all workers, all control hosts and all nodes. Only the
last two had a full disk and a slow disk, and they ended with the loss of all of etcd's data.
In the second, one etcd member did not start until the control hosts' power loss, by a mistake in the setup.

| Commit | `bench` queries/s | Requests | Answers | `DEADLINE_EXCEEDED` | `RESOURCE_EXHAUSTED` | `UNAVAILABLE` | Wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Near afaa75b | 4,000 | 792,651 | 621,717 | 97,282 | 43,129 | 30,522 | 0 |
| 22f6016 | 4,000 | 872,265 | 720,318 | 93,588 | 28,307 | 30,052 | 0 |
| 3603f7d | 6,500 | 758,691 | 568,528 | 107,042 | 41,002 | 42,119 | 0 |

The counts are those of the two recorders, and the first row has one `CANCELLED` besides. About a third of
the timeouts are 5 to 20 ms, so that many expire. Without faults the last run's cluster saturated at 12,400
queries/s. Each of its four served versions of the second index had a mean recall of 0.902 to 0.904 at
k = 1,000 and 3,000.

| Observation | Assessment |
| --- | --- |
| At 22f6016, `deadline` reported one raw gRPC refusal, seen 0.114 s late at a tolerance of 0.1 s | Probably the recorder: gRPC enforces the call's deadline locally, and that VM had much steal time. Not proven, and not seen again |
| At 22f6016, 623 answers named a denylist revision that no command had returned | The second recorder's mistake: a restore adds 1,000 to it, which the manual now says. They equal the answers of the last acknowledged denylist |
| At 3603f7d, 116 answers lacked an acknowledged change of the denylist | All around partitions that cut nodes off from etcd, to requests whose `min_epoch` allowed it. This is listed as not promised |
| At 3603f7d, publications took 29 to 124 s, and `bench` had up to 32% refused in a 20 s window, apart from the power loss of all nodes | Two thirds of saturation plus faults and loading is overload, and loading uses only idle CPU time. The manual says so |
| After a restore, `builds` lists earlier builds as `stored`, 0% and started in 1970 | Cosmetic, and not fixed |

The checker now also reports repeated or unordered ids, in the reference answers too.

## Soak

`benchmarks/soak.py` ran 667 cycles in an hour at commit d92bb03, and answered all of its 331,002 queries.

| Resource | After 30 minutes | After 60 minutes | |
| --- | --- | --- | --- |
| Anonymous memory of a node | 106-109 MiB | 107-111 MiB | Most is the list cache, full after 6 minutes. The remaining 6 KiB per cycle is unexplained |
| Of the controller, of the workers | 43; 96 and 77 MiB | 45; 96 and 76 MiB | |
| Descriptors of a node, store entries | 51, 167 | 51, 167 | |
| Drive space ever written | 103 MiB | 103 MiB | |
| etcd keys | 676 | 1,348 | Two for each build, which expire after a week |
| Memory of etcd | 83 MiB | 152 MiB | Still growing. Probably its Raft log, which it keeps until 100,000 entries and had not yet compacted |
