# Missed deadlines around switches, pauses and publications

**Found by** the runs on VMs (a model): switches cost 2.4% of the queries, a paused node up to 7.5% and a publication on busy
nodes up to 32%, and `rec` missed deadlines below saturation.

**Attempt to reproduce.** Three memory-backed reference nodes on one core each of a shared VM, with a timeout of 20 ms. Version 1 is
`rec`, which saturates them at 3,400 queries/s or more, and version 2 has 400,000 of its rows. Each figure is one run of 8 to 45 s.

| Case | Queries/s | Missed |
| --- | --- | --- |
| No event | 1,575 | 0.17%, 0.06%, 0% |
| Loading and publishing version 2 | 1,575 | 0.12% |
| Ten switches in 15 s | 1,575 | 0.05% |
| No event | 2,700 | 0.08%, 0% |
| One switch | 2,700 | 0.17%, 0.13% |
| One node paused for 5 s of 8 | 1,100 | 0% in four runs; 0.8% in one whose generator was itself 21 ms late |

The only defects found were [those of audits and builds](audits-delay-queries.md). In the run with 0.06%, all errors fell
in three bursts of 2 to 38 ms, over different queries. A query of `rec` reads 75 lists at the median and 600 at the 99th
percentile, so a few hard ones, or a short loss of the core, use up the timeout. That is a lack of speed. `sift` was not rerun.

Two other leads did not repeat:

- **95 refusals after a partition from etcd healed.** Six kinds of partition of 15 s each, with a denial during each, failed none
  of 22,357 native and as many gRPC queries on six nodes, neither in 0.3.0 nor afterwards.
- **gRPC's [collapse on one core](../admission-control.md#the-cost-of-a-refusal-through-grpc).** Offered 5,000, 9,000 and 14,000
  queries/s, one node answered 1,180, 1,150 and 990 per second, and refused 1, 14 and 5 of the next 500.
