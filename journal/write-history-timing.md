# Checking deadlines and availability under writes

The write histories recorded only the errors of failed calls, without times, so a hung call or an outage passed if the cluster recovered. They now record every attempt,
the stalls of the recorder, and the periods in which the manual promises searches and writes. Five histories at a load average of 100 to 150 on 32 cores gave the limits:

| Measured | Limit |
| --- | --- |
| An outcome came at most 0.1 s after its deadline of 1 s, and 0.03 s beyond the recorder's stalls | 0.5 s beyond those stalls |
| No search of a client with all nodes failed, except while all nodes restarted | Failures in 3 seconds of a history |
| A new leader failed the writes of 2 to 5 s, also when only one member of etcd had a fault. No write failed from a fault of a node or worker | Failures in 8 seconds of the rounds without a fault of etcd, a controller or the store |

Two other rules were rejected. A share of the attempts fails on one short outage, because a refused client sends 30 attempts a second and one that times out only one.
Excusing failures by the sum of the stalls would excuse all of them, since short stalls took 10% to 15% of the time. Only a single stall of 0.5 s excuses the next 5 s.
Shorter ones excuse an attempt if they take half of its timeout.

At a load average of 400, writes timed out in up to 5 seconds of a history, many while the recorder ran. They wait for a disk that all tests share, so the recorder now measures its own fsync there,
and one of 0.5 s excuses writes likewise. Before that, one of 21 runs of `processes` reported a violation at a load average of 290. Its history was not kept, and nine repetitions passed, so its kind is unknown.

**The schedule `catalog` failed 4 of 6 runs** under that load, without a violation. Its faults make the operator's first build and rollback fail, so it then needs a compaction, a build
and a rollback, which together had 120 s. A build took up to 117 s beside the automatic compactions. Each action now has the timeout of any command of the harness, 600 s, and all three must succeed within six actions.
