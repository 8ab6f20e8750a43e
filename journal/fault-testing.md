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
| A raw gRPC query got the undocumented `CANCELLED` after SIGTERM | `grpc::Server::Shutdown` cancels calls that race its GOAWAY frame | Documented, and retried by the Python client; `bench --front-end grpc` does not retry it. The checker accepted it from such calls until [the drain was fixed](bugs/sigterm-fails-calls.md) |

## On 17 machines

Eight nodes (4 cores, 2 serving threads, unthrottled drive files, list cache on), three control hosts, four
workers, MinIO and a client, all VMs with a round trip of a few milliseconds. They were deployed from
`docs/guides/deployment.md` with TLS and tokens, but without systemd. That page gave every host an etcd member and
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

## With TLS, model tags, drift and changes of the fleet

The earlier runs left out TLS with overlapping shards, draining, adding and losing nodes, rolling
restarts, drift, model tags and power loss of the store. A model that had not read the source listed the
promises again from the manual and the protos, and checked them on one machine and then on VMs.

### Findings in the restore from an etcd snapshot

The manual allows a snapshot "of any age", but the cluster tests had only emptied etcd. An old snapshot is
harder, because its records are valid and wrong. No finding changed an answer.

| Finding | Seen | Change |
| --- | --- | --- |
| Nodes returned `UNAVAILABLE` for up to 0.1 s, since they took the snapshot's node records for current | 18 of 18 runs | 288a7a3 |
| The same for up to 0.3 s, if the peers had restarted since the snapshot | 4 of 4, after that fix | 7d0cccd |
| A new leader answered commands before it had restored the catalog. It acknowledged a `publish` of the snapshot's version, which the restore then undid | In a recorded history, and in a targeted test | 45fbe56 |
| A directory store whose directory was missing looked like a store without backups, so nothing was restored | 6 of 6 | 200c728 |
| etcd came back within the leader's TTL, and for 0.2 s that leader reported epoch 61 after 115 and failed an `allow` with `DATA_LOSS` | Once, in run 1 below | da062f4 |

One guess was wrong: a build that the snapshot shows as running does not delete the lists of the version
that it has since become, whether it resumes or is cancelled.

### Method

Nine nodes (4 cores, 2 serving threads, reference drives, a 16 MiB list cache), three control hosts, three
workers, MinIO and two or three clients, all VMs. Credentials and configuration came from the commands of
`docs/guides/deployment.md`, with TLS and tokens everywhere, but without systemd. Snapshots have 200,000 vectors.

Beside `tests/history`, a recorder that is not in the repository used two more indexes:

- One has two model tags with disjoint ids. It was built, resharded, recalibrated, published, rolled back,
  denied and allowed, one tag was unpublished repeatedly, and builds with a repeated id or a partial input
  had to fail. Its oracle is a new build of the snapshot. A resharded or recalibrated version is published
  again after the faults instead, which would not show a fault's effect on its shards or probe model.
- The other received harder queries than its sample, and had to recalibrate by itself.

It also exported every version's ids, measured recall on 1,000 unseen queries, compared every reply of the
controller with earlier ones, and sent calls without the right token throughout. Its checker reported each
of 18 planted violations.

| Schedule | Events |
| --- | --- |
| Fleet, without faults | Add, drain and remove a node; restart every node, controller and etcd member in turn |
| Processes | Kill, stop and pause; wiped, old, full and bit-flipped disks; clock steps of up to two days; a paused and a full store; loss of etcd's quorum; etcd from an old snapshot |
| Network and power | Two-way, one-way and partial partitions; 20% packet loss; a slow disk; power loss of a node, the store, all workers, all control hosts, and the store, control hosts and nodes together |
| Mixed | A drain while a node and all controllers die; a node lost for a minute; a destroyed VM; a killed store; loss of all of etcd's data |

### Results

| Run | Commit | Schedules | Requests | Answers | `DEADLINE_EXCEEDED` | `RESOURCE_EXHAUSTED` | `UNAVAILABLE` | Wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 87ae7a6 | Processes | 782,368 | 644,595 | 62,359 | 6,313 | 25,369 | 0 |
| 2 | 87ae7a6 | The other three | 1,346,154 | 1,037,648 | 104,142 | 7,801 | 81,633 | 0 |
| 3 | ba9706c | All four, 810 s | 1,627,094 | 1,272,736 | 152,529 | 38,622 | 105,524 | 0 |

The other requests named the unpublished tag, apart from six `CANCELLED` at a node's shutdown. Run 1 was
meant to include the fleet schedule, but started too late for its changes of nodes.

During the faults of run 3, `bench` added 9,500 queries/s, whose answers were not compared, to the
recorders' 2,000. That cluster saturated at 16,100 without faults, on queries that mostly hit the list
cache. `bench` had 10% refused at a 100 ms deadline. Runs 1 and 2 added 5,000 to 6,000 to a cluster that
saturated at 11,000.

In run 3, all 38 exported versions had each id exactly once. Mean recall was 0.902 to 0.908, with at most
0.9% of the queries below 0.80. Drift lowered it to 0.894, and the recalibrated version served after 62 s
with 0.904 to 0.906. No call without the right token succeeded, and no log held a token.

| Further check | Result |
| --- | --- |
| Six restores from a snapshot after 0 to 4 s without etcd, at ba9706c | None of 13,923 replies was stale, none of 179 denials lost, none of 289,867 queries refused |
| A rolling restart of nine nodes under `bench` alone, with 2 s timeouts, at 87ae7a6 | None of 495,008 queries refused |
| Power loss of one machine with a directory store just after a denial, then deletion of etcd's data, at 87ae7a6 | The version, the denylist and 200 answers were unchanged |

The checks also reported the following. The next section has the outcome of the first three.

| Observation | Assessment |
| --- | --- |
| Without faults, queries with a 2 s timeout were refused with "overloaded: 4 queries are running", or 6: 32 of 56,553 in run 2, and 2 in run 3 | 13 of them fell in one node's rolling restart, which should refuse none. The others preceded the drain. Finding A |
| Four raw gRPC outcomes were seen 0.11 to 0.19 s after their deadline, at a tolerance of 0.1 s: three in run 1, one in run 3 | All in the first second of the second recorder, which does not subtract its own stalls. Finding B |
| In a rehearsal at a load average above 70, one answer of the C++ client was seen 0.3 ms after its deadline | The time between the client's check and the command's own timestamp; see [other flags](#other-flags) |
| 1 answer in run 2 and 10 in run 3 lacked an acknowledged change of the denylist | From nodes cut off from etcd, to requests whose `min_epoch` allowed it. This is listed as not promised |
| With two nodes lost 45 s apart, a shard had no replica for 24 and 32 s | Its replacement was due after 30 s, but a store outage and a change of leader fell in between. Queries got explicit errors |
| Offered 14,000 queries/s by one host for 20 s in run 1, `bench` got 4,100 answers per second within 100 ms | Put down to that host's tunnel, and not investigated. Finding E has the same symptom |

## With overload, mixed timeouts and cancelled builds

A check whose records are lost followed up on two of those observations and added two findings. Another
model that had not read the source then wrote the second recorder again, and fixed its rules before each run.

| Finding | Cause | Change | Outcome below |
| --- | --- | --- | --- |
| A. Queries with 2 s were refused below saturation and in a rolling restart | Other clients' 5 to 20 ms timeouts lowered a shared limit | 73c2c94 | Not seen again |
| B. Raw gRPC outcomes were seen 0.11 to 0.19 s after their deadline | The recorder held the GIL: for garbage collection, and in its first `np.unique`, which imports `numpy.ma`. Reproduced without flashvec | f14ec92, and a warm-up in the second recorder. `tests/history` imports no module while it records | Not seen again, at the same tolerance of 0.1 s |
| C. An overload with 2 s timeouts left 7% to 15% of the saturation rate | See [admission-control.md](admission-control.md) | 35746c7, c32c1f6 | At least 73%, but see E and G |
| D. A cancelled build was published after a restore of etcd | The snapshot showed it as running | 12faffb | Not seen again, nor in 25 scenarios on one machine |

### Method

21 VMs with TLS and tokens: nine nodes as above, three control hosts, three eight-core workers, MinIO, two
recorders and three hosts for `bench`. Snapshots have 200,000 vectors. Rates include the cost of the VMs' tunnels.

Beside `tests/history`, the second recorder sends 1,296 distinct requests to two model tags, through raw gRPC
and the Python and C++ clients, with timeouts of 5 ms to 2 s. Three operators concurrently change the tags and the
denylist. Its oracle now also repeats each `reshard` and `recalibrate` on a new build. It subtracts no stalls,
and its checker reported each of 17 planted violations. The answers of `bench` are counted, not compared.

S is the saturation rate of eight nodes: the median of three closed loops, beside the recorders.

| Phase | Load | Events | Rule, besides correct answers and explicit errors |
| --- | --- | --- | --- |
| Overload | 1.5, 2.5 and 4 S with 2 s, and 2.5 S with 100 ms, for 10 s each | | At least 0.7 S is answered; in run 4 this applied only to 2 s. No 2 s query fails from 0.1 s after the end |
| Fleet | 0.4 S, half of it with 5 to 20 ms | Add, drain and remove a node; restart every node twice, and every controller and etcd member | No 2 s query fails, except raw calls to the stopped node |
| Workers | From here on 0.7 S, with a recurring hot spot and drift | Kill, pause, partition, power loss | No 2 s query fails, and the median latency rises by at most half |
| Control | | A killed and a paused leader and store; loss of etcd's quorum; two restores, with cancelled builds | 99% of the 2 s queries of clients with failover are answered |
| One node | | Kill, pause, two-way and one-way partition, power loss, flipped bits | The same |
| Several faults | | Wiped, old, full and slow disks; clock steps; partial partitions; packet loss; a drain without controllers; power loss of the store, the control hosts and all servers; an old snapshot; an empty etcd; a replaced VM | Every client and node recovers |

Run 6 had 5 minutes of faults instead of 13. It restarted four nodes and no controller or etcd member in the fleet
phase, and left out the old, full and slow disks, packet loss, two of the partitions, the drain without controllers
and the replaced VM. It added a full store, and had five restores, two of them of a snapshot after an empty etcd.
Its second recorder reused the reference answers, which were identical in runs 4 and 5.

### Results

Runs 4 and 5 violated the rules, as marked. Run 6 followed the fixes, and neither checker reported anything.

| | Run 4 | Run 5 | Run 6 |
| --- | --- | --- | --- |
| Commit | 3dba667 | 6a9eb1f | 8b2f725 |
| Recorded requests | 2,501,632 | 2,530,530 | 1,127,259 |
| Answers; wrong ones | 1,902,439; 0 | 1,933,025; 0 | 883,129; 0 |
| Exported versions, each with every id once | 67 | 63 | 21 |
| Cancelled builds; published ones | 18; 0 | 14; 0 | 6; 0 |
| Controller replies; stale ones | 39,575; 0 | 37,571; **18** | 14,240; 0 |
| Latest outcome after its deadline, second recorder | 0.089 s | 0.088 s | 0.050 s |
| S, queries/s | 13,409 | 12,312 | 13,910 |
| Answers in the four overloads, in S | 0.99, 0.73, 0.73, **0.02** | 0.95, 0.88, 0.96, 1.01 | 0.98, 0.91, 0.90, 0.81 |
| 2 s queries that failed after an overload | **7,358** | **10** | 0 |
| 2 s queries that failed in the fleet phase | 0 of 881,310 | 0 of 1,025,457 | 0 of 399,859 |
| With faults of workers | 0 of 144,692 | 0 of 132,407 | 0 of 75,618 |
| Of controllers, etcd and the store | 0 of 614,839 | 0 of 625,525 | 0 of 606,348 |
| Of one node, without raw calls | 0 of 402,196 | 0 of 371,848 | 0 of 147,641 |
| Recall after drift, and after its correction | 0.859, 0.902 | 0.859, 0.931 | 0.859, 0.903 |

The ten distinct contents had a mean recall of 0.903 to 0.908 on 1,000 unseen queries. At most 1.2% of those were below
0.80, which is within the sampling noise of 1%. No call without the right credential succeeded, and no log held a token.

| Finding | Seen | Change |
| --- | --- | --- |
| E. With TLS, an overload lasted over 7 s longer than its cause, and almost no 100 ms query was answered during it. Megabytes of requests waited in the nodes' socket buffers, where their timeouts had not started | Run 4. Reproduced on one node, only with TLS. The first guess, a queue of replies, was wrong | 43ff868, 6a9eb1f; see [transport.md](transport.md) and [admission-control.md](admission-control.md) |
| F. For 0.5 s the leader answered from an old snapshot: epoch 362 after 2,507, and three denylist commands failed with `DATA_LOSS`. etcd had been emptied since the snapshot, so its revision went forward | Run 5, by accident. On one machine in 2 of 2 trials, and 0 of 2 with a lower revision | c7467ed; then 0 of 5 |
| G. gRPC queries sent 0.10 to 0.45 s after an overload expired in the bulk queue | Run 5: 10 of the recorder's 159, all from the Python client, and none from `bench` | 8b2f725 |
| H. A store that was full for 51 s stalled builds for 3 minutes more. Each concurrent failure doubled a worker's quarantine, up to 480 s | Run 5, by accident | 1160b8d. In run 6 the store was full for 20 s, and a stage committed 2.7 s later |
| I. `AdminClient` with `failover_timeout=0` never tried another controller | A rehearsal | e8ecb13 |

### Other flags

| Flag | Evidence |
| --- | --- |
| `flashvec search` reported 1 answer in run 4 and 2 in run 5, of 609,487, between 1.3 and 5.1 ms after the timeout; the rule allows 1 ms | The latencies otherwise end sharply at the timeout. Stopping the command 634 times for 15 ms gave 2,831 errors and 2 such answers, which fits a thread that loses its CPU between the client's check and the caller's timestamp. The three stalls themselves were not observed |
| An etcd member exited in run 5 | Its log has a Raft panic at term 14: the script restarted it from the snapshot while an old member still ran. The next snapshot therefore failed, and the second restore started etcd empty, which exposed F |
| The 8 GiB store filled up in run 5, and one reference build had to be repeated | It held 2.7 GiB of builds whose records etcd had lost. The manual says to delete those by hand |
| 13, 2 and 3 queries of `bench` with 5 to 20 ms got `UNAVAILABLE` in the fleet phase | The recorder's had "no replica of shard N responds to this node". A replica that is silent for a whole timeout is now listed as not promised |
| 596, 1,332 and 71 answers lacked an acknowledged change of the denylist | All during partitions from etcd or within 2 s of their end, to requests whose `min_epoch` allowed it. This is listed as not promised |
| Outside the rules, 2.5 S through gRPC got 0.46 S of answers in run 5, and refusals for 0.4 s afterwards | One trial, whose generators were up to 0.7 s late. gRPC's own saturation rate was not measured |

Not covered: indexes much larger than the list caches, real drives and their failure, the 20 ms service
level, `drop`, etcd's space quota, mixed releases, systemd and the asynchronous Python client.

## With filters, the replicated catalog and one driver for all machines

The earlier runs on VMs were scripts outside the repository, with a remote call for each fault. In
`tests/fleet_faults` every machine derives the same schedule from a seed and injects its own faults. A run is then one
command, and can be rehearsed in 23 network namespaces of one machine.

The reference indexes share every deterministic bug, and before this a short answer was caught only by comparison
with them. The checker now derives each answer's length from the row count, the filter, the exclusions and the denylist.
It also checks the recall of each kind of request alone, and the availability in each round.

### Findings

| Finding | Seen | Change |
| --- | --- | --- |
| J. Filtered answers depended on the entry node, and builds of one input with an attribute differed in their calibration | All five histories of `test_serving_faults.py` at fb35daa. In the four that were kept, only filtered requests had two answers from one version | 416b19b, made before the tests had ended |
| K. A build of 80,000 rows with an attribute of two values failed after four increases of the precision, because filtered queries skipped groups | Rehearsal 1 | Filtered queries skip none |
| L. A published and serving build was reported as `failed`, which means that nothing was published, after etcd returned to a snapshot in which it was running. 0.2.0 does the same | Rehearsal 2, as a violated `switch order` | fd862f3 |

Rehearsal 2 also had 15 outcomes up to 5 s late. The five that were printed are from one interval before the first fault,
at a load average of about 500, and include raw calls whose deadline gRPC itself enforces. Rehearsal 3, at 2247363 with
32,000 rows and a tolerance of 1 s, had 255,785 answers and no violation.

### On 23 VMs

One run at eec35c4 with seed 3, two-core nodes, 4,000 unrecorded queries/s and a tolerance of 0.1 s. After the schedule,
three wall clocks were stepped by 5 minutes, and all nodes and etcd members lost power together. Each node held 75 to 142 MB,
with a list cache of 4 MiB. **No answer was wrong, but the check of availability failed, and has not been repeated on VMs.**

| | 500,000 rows, 3 shards, one operator | 125,000 rows, 9 shards, racing operators |
| --- | --- | --- |
| Requests; answers | 131,910; 60,259 | 90,565; 25,186 |
| Violations other than `availability` | 0 | 0. The reference was stopped early, so 2,485 answers were compared only with each other |
| Rounds above their limit of failures, of 18 | **6** | **15** |
| Worst round | 19%: a node paused in the round after another's drives were damaged | 13% among the 14 that were printed: a killed zone |
| Failures with faults of workers; with graceful restarts | 0 of 399; 0 of 291 | **4 of 453; 2 of 251** |

The causes below are inferences; no fault-free period or saturation rate was measured.

- In five of the first history's six rounds, nearly all failures were `RESOURCE_EXHAUSTED`. The counted queries have a timeout
  of 0.5 s, so they are batch queries, and yield to the unrecorded interactive load. That load is a fixed rate, and was
  probably near saturation with two replicas and a node down. The next run should set it from a measured saturation rate.
- In the sixth, 46 queries timed out. The damaged node was still repairing that index 41 to 44 s after the damage, and about 30 s
  after the store had returned, so the pause probably hit the only intact replica. The shard has about 60 MB. Repair uses only
  idle CPU time and 5% of the drives' time, which leaves a loaded node impaired for long.
- Replaying about 60 denylists on a reference index takes two minutes for each snapshot, one request at a time.

### In 23 network namespaces

These runs used one 32-core machine, with the same seed, load, timing and limits, and drives in memory. No answer was wrong.

| Commit | CPUs per node | Rounds above their limit, of 36 | Note |
| --- | --- | --- | --- |
| ea43c54 | 2 | 0 | The repair ended 7 s before the pause |
| eae6bd3 | 1 | **12**, and one gRPC outcome was 0.96 s late | Other work shared the CPUs: even those of killed nodes were 100% busy |
| a15ce69 | 1 | 0 | 10 of 33,833 counted queries failed |
| 4830612 | 2 | 0 | The repair ended 4 s before the pause |
| 4830612 | 2 | 0, but **one `deadline` violation** | Its cause is not traced. The repair ended 6 s before the pause |
| 8ffabd8 | 2 | 0, but **two `deadline` violations** | Plain gRPC calls to two cut-off nodes got the library's own `DEADLINE_EXCEEDED` 0.17 and 0.45 s late, for an unknown reason. The repair ended 2.5 s before the pause |

After the schedule at a15ce69, its cluster got the test's unrecorded mix for 7 s at each rate, with a timeout of 0.5 s:

| Offered queries/s | 4,000 | 5,200 | 6,500 | 8,000 | 10,000 | 13,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Answered per second | 3,985 | 5,185 | 6,491 | 7,240 | 8,172 | 6,751 |
| Mean CPU use of the nodes | 65% | 81% | 94% | 100% | 100% | 100% |

Nine one-CPU nodes thus saturate at 7,200 to 8,200 queries/s (7,500 at eae6bd3), and six at about 5,000 in proportion. The test offers
4,000 and up to 1,100 recorded ones. Without a zone it has no headroom, so nodes that lose part of their CPU must refuse queries.

### Upgrade

The README's and the tutorial's commands of 0.2.0 run unchanged. So do the Python calls of its API page, with either
release's package, except the `ip` build without queries, which the changelog names. Four nodes, two controllers and two
workers were upgraded one at a time in the changelog's order, while the command lines of both releases searched: all
32,000 queries got the ids that they had before.

## Coverage that new defaults removed

- The default of 10,000 exclusions selects the raw encoding for the small inputs of the build and serving
  fault tests, so they passed without training or scanning a quantizer. They now declare no exclusions.
- Every history had one shard for each of four nodes, and the default scheme needs six nodes for two
  overlapping shards. A history of nine nodes in three zones now covers it. Its first run found that a gRPC
  search could return OK without a response; see [grpc-front-end.md](grpc-front-end.md).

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

## A smaller run with delegated leases

One run in namespaces, with seed 3, 125,000 rows and 1,000 queries/s. Its 22 CPUs were shared with other work, at a load average of 80
to 160. The checker found no wrong answer and no missed change. It failed `availability` in 8 and 11 rounds of the two histories, all
from 211 s on and mostly with `DEADLINE_EXCEEDED`, and `deadline` for 28 and 2 outcomes. The recorded queries of a round fell from
over 1,000 to about 200 meanwhile. Whether the machine or the product caused that was not established, so the test still needs idle CPUs.

## The standard run with 0.5.0

At 2e71ad9e, in namespaces, with seed 3, 500,000 rows and 4,000 queries/s, and with a higher scheduling priority than the machine's
other work. No counted query failed in any of the 36 rounds that have a limit, and no outcome was late. So the load of the machine
probably caused the failures above.

The larger history failed `exact answer` for 130,397 searches, and the fault was the oracle's. Every request had one answer throughout
the run, but half of them differed from the reference's in a few rows. The served version had raw precise lists (566 MB). Its reference was built
beside it, had a smaller share of the drives, and chose 12 bits (413 MB). The drive space is an input of a build, so the test now
drops the served index before it builds the references.

The second run, at 11bc58b3, had that change. Every answer matched its reference, and again no counted query failed in those 36 rounds. It still
failed, with **one `deadline` violation** in about 600,000 searches: a plain gRPC call to a cut-off node got the library's own `DEADLINE_EXCEEDED`
0.59 s late, as at 8ffabd8. No flashvec code runs on that path, and the cause is still not traced. There was no third run.

## Three standard runs with 0.6.0

The unchanged test ran three times at ba9c2796, in 23 namespaces on 24 cores of a VM whose host took up to 19% of a round's CPU time. **Two runs passed.** No answer was wrong, and none of the
139,013 queries in rounds that must stay available failed. In the third run, one plain gRPC call of each client, both to node5, ended with gRPC's own `DEADLINE_EXCEEDED` 0.25 and 0.12 s late,
where 0.1 s is allowed. The two processes got them within 40 ms of each other. That suggests a stall of the machine, but the cause was not traced.

Such a call runs no code of flashvec: the client's gRPC library ends it from its own threads. A program without a node repeated the case with the test's
channel options, 16 calling threads and a plain gRPC server, half of whose ports lost all packets for 3 to 25 s at a time:

| Client | Timeouts | Latest, ms | Stalls that the test's recorder would subtract |
| --- | --- | --- | --- |
| Three cores at high priority | 1,216 | 5 | Not measured; no core stalled for 30 ms |
| Lowest priority, load average near 100 | 5,920 | 51 | 19 |
| Only gRPC's `event_engine` threads wait for a busy core | 561 | 65 | 0 |

So neither the lost packets nor the channel options delayed a timeout. The last row shows that a stall of gRPC's threads does, and that the recorder, which
watches one Python thread, cannot see it. A host that takes one virtual CPU away would do that, but this remains an inference: no run reproduced 0.1 s.
