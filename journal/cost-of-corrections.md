# What the corrections of 0.4.0 cost the query path

Commits 2627e21 and 00ef326 ran alternately on a 32-core AMD EPYC virtual machine. Each served 1 million generated vectors
(`ip`, `--k-range 1000:3000 --max-excluded-ids 1000`) on 4 nodes, with unlimited drives, no list cache and no filter.
A run was 10 s of `bench --rate 1000` and 10 s of `bench --saturate`.

| Run | Commit | Wait for the host's CPUs, s | Mean ms | Refused | MB per answer | CPU ms per answer | Saturated queries/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2627e21 | 0.1 | 1.55 | 0 | 0.462 | 0.80 | 2,369 |
| 1 | 00ef326 | 22 | 2.98 | 42 | 0.470 | 1.08 | 1,286 |
| 2 | 2627e21 | 56 | 7.36 | 1,528 | 0.751 | 1.78 | 1,292 |
| 2 | 00ef326 | 32 | 2.37 | 47 | 0.469 | 1.05 | 1,371 |
| 3 | 2627e21 | 57 | 4.27 | 532 | 0.527 | 1.24 | 1,138 |
| 3 | 00ef326 | 65 | 6.08 | 907 | 0.624 | 1.53 | 1,131 |

The host was busy in all runs but the first, so the times show neither a cost nor its absence. Refused queries inflate
the costs per answer; the runs with few of them differ by 1.5% in bytes. Recall was 0.910 to 0.911 throughout. The one
build of each took 366 and 357 CPU seconds. [The filters' entry](bug-filter-excludes-near-values.md) has their cost.
