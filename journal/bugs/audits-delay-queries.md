# Audits and builds delayed queries

**Found by** the runs on VMs (a model), whose episodes of misses matched the audits; see [fleet-runs.md](../fleet-runs.md). A developer
(a model) reproduced such episodes on one machine, with three one-core nodes, `rec` or 400,000 of its rows, and default settings.
The VM runs were not repeated.

**First cause.** Each audit took up to 16 MiB of answers from every node in one response, which a serving thread copied and
sent without a break. At 600 queries/s, with the workers on other cores, all nodes stalled every 11 s: the highest latency
of those seconds was 42 to 71 ms.

**Fix.** The controller fetches the sample in pages of 128 KiB, 5 ms apart. The answers later than 20 ms fell from 171 to 34 of
27,000, and no longer cluster at the audits. A node of 0.3.0 sends everything as the first page.

**Second cause.** A local cluster starts each process in a session of its own. With `kernel.sched_autogroup_enabled`, the kernel
shares the CPU equally among sessions, so the workers' niceness had no effect. The systemd unit has `CPUWeight=1` instead.

**Fix.** The launcher also sets the niceness of a worker's scheduling group.

With workers on the nodes' cores, audits and 1,575 queries/s, 3.4% missed 20 ms before both fixes, 0.48% and 0.65% with the
second, and 0.13% with both. Each is one run of 25 s. Killing one worker and pausing another during a build added no misses.

**Cost.** Taking a full sample takes about a second longer. Local builds are slower beside busy nodes. The query sample for a
build is still one response, of 1.5 MB at 64 dimensions.

**Tests.** `TrafficSamplerTest.ReturnsEachAnswerInOnePageOfBoundedSize`, `LiveTrafficTest` and `tests/test_audit.py` for the reassembly, and
`tests/test_worker_priority.py`.
