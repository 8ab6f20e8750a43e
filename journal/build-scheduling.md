# Scheduling builds on preemptible workers

**Problem.** A build runs on 1,000 workers, 10% of which are killed, paused or cut off each minute.
Every vector must be indexed exactly once, at most 15% of the CPU time may be wasted, and no stage
may end more than 20 s later than without faults. The same controller and etcd must stay free for a
rollback.

## Design

The alternatives in this table were rejected by reasoning and not built.

| Question | Chosen | Alternative, and why not |
| --- | --- | --- |
| Where do leases live? | In the leader's memory. A failover restarts the attempts in flight. | An etcd lease per worker: 1,000 keepalives a second on the store that serving depends on, and workers would need etcd credentials. |
| How does a task commit? | The leader picks the first report of a leased attempt, and writes up to 100 winners and the build's record in one fenced compare-and-swap. | A transaction per task: 16,585 proposals for the build below, instead of at most 1,310. |
| What if a commit's outcome is unknown? | The identical transaction is repeated. It is conditional on the record's revision, so it applies once. | Conditions on the task keys alone: a delayed duplicate could restore a result that had been discarded as damaged. |
| How do workers get tasks? | Long polls on gRPC's callback API. | Periodic polls add half an interval to each of 21 stages. Synchronous long polls need 1,000 threads from the pool that `rollback` uses. |
| One timeout or two? | A backup after 3 s of silence, and revocation after 10 s. | A 3 s lease discards good work after every short stall; a 10 s lease alone adds 10 s to most stages. |
| Does bad input fail at the first error? | At the second, preferably on another worker. | One worker with a missing mount would fail the daily build. |
| When is shuffle data deleted? | When the last stage ends. | After its consumer stage: a damaged output would then be recomputed through all earlier stages. The price is a peak of 208 GB for 21 GB of lists. |

## 100 million vectors on 1,008 workers

Commit d92bb03, one run each. The input is 200 files of the generator's 64-d preset, built with
`--metric ip --k-range 1000:3000 --queries ... --shards 40` and published to 40 nodes. The 1,008
worker processes ran on 84 four-core AMD EPYC VMs, so three shared each core. The store was
SeaweedFS 4.18 on 28 three-core VMs and one metadata VM, with an S3 gateway on every client VM. One
four-core VM ran etcd and two controllers. VMs were 2.4 ms apart, through tunnels that use their
cores, and their speed varies by up to a factor of two.

During the second run, 197 workers were killed and restarted after 10 s, 178 were paused for 20 s,
and 16 VMs with 192 workers were cut off for 15 s each: 10.8% of the workers a minute. The first
run's garbage was being deleted at the same time.

| Stage | Tasks | CPU s | Wall s | Wall s with faults | Backups with faults | Wasted CPU s with faults |
| --- | --- | --- | --- | --- | --- | --- |
| pin, scan, shuffle | 1,564 | 118 | 6.6 | 8.8 | 16 | 0 |
| train (4 stages) | 115 | 20 | 4.6 | 3.4 | 0 | 0 |
| assign | 1,550 | 1,128 | 14.3 | 17.1 | 25 | 12 |
| shuffle | 2,002 | 394 | 19.0 | 22.4 | 58 | 12 |
| cluster | 2,499 | 1,702 | 15.0 | 18.3 | 25 | 18 |
| spill | 2,499 | 6,893 | 48.5 | 52.1 | 33 | 167 |
| shuffle | 730 | 98 | 7.3 | 9.2 | 12 | 0 |
| pack | 2,499 | 1,605 | 17.1 | 21.1 | 160 | 32 |
| shuffle, verify | 2,521 | 67 | 7.4 | 13.4 | 262 | 3 |
| measure, calibrate (3 rounds) | 606 | 2,698 | 136.7 | 145.1 | 34 | 46 |
| **All** | 16,585 | 14,722 | 276 | 311 | 625 | 290 |

- The two manifests are equal apart from object keys and the version number, including the
  checksums of all lists. The largest delay of a stage was 6.0 s (verify).
- The controller counted 2.0% of the CPU time as wasted, and 0.1% without faults. It misses up to
  one heartbeat interval of each lost attempt, so `/proc` was sampled too: all worker processes,
  killed ones included, used 15,359 s with faults and 15,141 s without, 1.4% more.
- Loading and switching took 13.8 s. The second publication took 0.8 s, since the nodes already held
  its lists.

| Load | Without faults | With faults |
| --- | --- | --- |
| Workers that hold an attempt, mean | 44% | 40% |
| CPU utilization of the worker VMs, gateways included | 31% | 28% |
| Controllers: cores, peak memory | 0.40, 459 MB | 0.41, 555 MB |
| etcd: cores, proposals, keys written | 0.10, 1,310, 17,935 | 0.15, 11,691, 28,366 |
| etcd database size afterwards | 12 MB | 18 MB |
| Store: CPU utilization of the volume VMs | 33% | 29% |
| Store: CPU s of volume servers, gateways, filer | 3,393, 7,493, 462 | 3,283, 8,029, 530 |
| Largest worker process | 365 MB | 466 MB |

The second run had query traffic, so etcd's counts include the nodes' load reports. The store's
master kept over four cores busy in both runs. All volume slots had been allocated in advance, so
the probable cause is its failing attempts to allocate more.

**Utilization is the miss.** Calibration is 18% of the CPU time and 49% of the wall time. Its three
rounds had 40, 460 and 100 tasks, each of which waits for list reads from the store. The other
stages took 140 s. For the same reason the estimate of the remaining time, which assumes that wall
time follows CPU work, said 22 s when 129 s were left. Planning between stages took 18 s in all.

**Cost by size.** 147 µs of worker CPU per vector, or 120 µs without calibration. One million of the
same vectors cost 826 µs and 115 µs on the same cluster: calibration is a fixed cost, and was at its
most expensive there because every list read is an S3 request. The rest grows by 1.05x.

**Isolation.** 2,000 queries/s ran against the served version, on the nodes' own VMs. 2,000 answers
were byte-identical before the faulty build and at four points during it, and no query was refused.
Mean latency was 13.0-13.7 ms and p99.9 36-43 ms in four 60 s windows during the build, against 17.4
ms and 56 ms in the one 20 s window before it. That baseline came right after the version was loaded
and is the worse figure, so the run shows no harm but cannot resolve a small one.

| `flashvec rollback`, with 1,008 idle workers | Time |
| --- | --- |
| Undisturbed | 0.24 s |
| Issued as the leader gets SIGTERM and all workers reconnect | 0.59 s |
| Issued as the leader is killed, including its 5 s lease | 5.98 s |

## Wrong guesses

**Stragglers were first judged by their time off the CPU**, compared with twice the median duration.
With three workers per core that time grows with the size of a task, so every large task looked
stalled. Commit e238270 compares an attempt's age with the time that the stage's winners needed for
the same CPU time. Both columns are builds without faults; other stages' code changed in between.

| Stage | Backups before | After | Wasted CPU s before | After |
| --- | --- | --- | --- | --- |
| shuffle | 274 | 89 | 22 | 10 |
| cluster | 298 | 0 | 150 | 0 |
| spill | 44 | 0 | 53 | 0 |
| pack | 243 | 21 | 45 | 8 |

**A stopping leader held its lease until its threads had ended.** One of them can be inside a bulk
deletion, and SeaweedFS took 226 s to delete a build's 186 GB of intermediate objects. No controller
would have answered meanwhile. The leader now resigns first (d92bb03): its successor was elected
after 0.25 s while it needed 4.9 s to exit.

**An idle leader used a whole core.** With 300 workers the controller used 173 CPU s in 360 s, and
heartbeats were the suspect. A profile showed `clock_gettime` under a condition variable. With this
toolchain's glibc, `std::condition_variable_any` converts deadlines to the wall clock, and
`TimePoint::max()` overflowed into the past. The same conversion would have suspended lease
refreshes after a backward clock step, so `SleepUnlessStopped` now waits on the monotonic clock.

## The fault test

Faults at random times rarely hit a window of a millisecond, such as that between a commit and its
response. `tests/test_build_faults.py` puts gRPC proxies between workers and controllers and between
controllers and etcd, and injects a fault when it sees the message of each step. The engine has no
test hooks. Each of four builds has one kind of worker fault at three steps of every stage, and one
kind of controller fault at a task commit of every stage, at each change of the build's state and
at four writes of the index's record. `FLASHVEC_FAULT_SEED` selects the data, the tasks and the
pairing of the kinds. A transaction held back until after the next election must be rejected.

## The rules in detail

These are the rules of release 0.5.0.

| Event | Response | Setting in `[controller]` |
| --- | --- | --- |
| A worker misses a heartbeat by half an interval | An idle worker starts a backup attempt. | 10 heartbeats per lease |
| It is silent for a whole lease | The attempt can no longer win, and the task goes to the front of the queue. After 25 such losses of one task the build fails. | `task_lease_s = 10` |
| An attempt lags the winners' rate of CPU use by twice their median duration | An idle worker starts a backup, for at most 5% of the tasks at a time. | `min_straggler_delay_s = 3` |
| S3 answers with 429, 500, 502, 503 or 504 | Each request is retried with backoff. An attempt that still fails counts against neither its task nor its worker. The build fails if no task of the stage finishes, or its planning is throttled, for an hour. | |
| A task returns a store error | It is retried with exponential backoff, on a healthy worker if one can run it. At the limit the build fails with that error. | `max_task_failures = 8`, `retry_delay_s = 0.5` |
| A task finds bad input | One more attempt confirms it, on another worker if one can run it, and the build fails. | |
| A task finds an input file missing or changed | Workers may lack the mount, so the build fails only when every worker that can run the task has tried it, or at the limit. | `max_task_failures = 8` |
| A committed output is missing or corrupt | Its task runs again, at most 3 times, after the producers of any of its inputs that were deleted. | |
| 3 attempts in a row fail on a worker | It is quarantined, twice as long each time that it fails again afterwards. Until another worker succeeds in that stage, the fault may be the build's, and other builds still use it. `status` shows its last error. | `quarantine_duration_s = 15` |
| The leader is killed, paused or cut off | Another controller continues from the committed tasks. Attempts in flight start again. | `leader_ttl_s = 5` |

Heartbeats and leases stay in the leader's memory. etcd holds one key of about 300 bytes per task
until the last stage ends, written in batches of up to 100.

All objects of a build are below `builds/INDEX/VERSION-RANDOM/`. The leader deletes shuffle data
as the build goes, losing attempts and other intermediate objects when the last
stage has ended, and the rest when no retained version refers to it (`stored_versions`).
A build's two keys in etcd, a few kilobytes, are deleted once no version uses
its objects, and it has been over for a week or the index has had 100 later builds.

Recall audits write below `audits/`, which the leader empties after each one.

The collector touches only the builds that the catalog names, which include those that etcd has lost. While the
manifest of a retained version is unreadable, it keeps that build and the earlier ones of its index, and logs
the cause. On S3, add a lifecycle rule that
aborts incomplete multipart uploads, which killed workers leave behind.

| The index's earlier build with that id | The repeated command |
| --- | --- |
| Is unfinished | Follows it |
| Is published, stored or cancelled | Reports that result and changes nothing, even after a rollback or `drop` |
| Failed, or was lost with etcd | Starts a new build, unless the index has since been dropped |
| Had other arguments | Fails with `INVALID_ARGUMENT` |

An index remembers the ids of its last 1,000 builds, also after `drop` or the loss of etcd.
