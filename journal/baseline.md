# The baseline

The tag `baseline` is commit ecefacb, the first at which `./run test` passed as a whole in a fresh clone
(8 minutes on 32 cores). The query path had already been optimized by then, so its gains are in the
other entries, not in a comparison with this tag. Later commits can run this unchanged:

```sh
./run exec python benchmarks/run_benchmark.py DATASET_DIRECTORY
```

It measures four nodes that share one disk, with the list cache off. Cells are k = 1,000 / 2,000 / 3,000,
from runs with `--goodput-duration-s 0` and `--duration-s` 6 or 8 on a shared 32-core VM.

| Run | MB per query | Reads | CPU ms | Mean recall |
| --- | --- | --- | --- | --- |
| `sift`, beside sanitizer tests | 2.05 / 2.81 / 3.47 | 130 / 174 / 210 | 5.4 / 6.4 / 8.5 | 0.902 / 0.901 / 0.901 |
| `sift`, after they were stopped | 1.94 / 2.84 / 3.46 | 124 / 176 / 210 | 4.8 / 6.7 / 7.7 | 0.901 / 0.901 / 0.901 |
| `text`, beside sanitizer tests | 0.50 / 0.73 / 0.95 | 45 / 63 / 79 | 1.7 / 2.1 / 2.4 | 0.904 / 0.905 / 0.904 |
| `sift` at b9e1ad6, `bench --zipf 0` at 300 queries/s, raised priority | 1.88 / 2.83 / 3.53 | 119 / 174 / 213 | 3.7 / 6.1 / 6.1 | 0.903 / 0.903 / 0.903 |

The goals were 3.4 MB and 4 ms at k = 1,000, and 5.8 MB and 7 ms at k = 3,000. Bytes pass in every run.
CPU passes only in the last row, and the first two miss it by 10% to 35%. One node on its own disk needs
1.5 to 1.7 ms and 2.3 to 3.0 ms. In an earlier profile of four nodes on one disk, 63% of the time was in
the kernel, and the largest item was contention for the lock of the disk's single queue.

The two `sift` builds of the baseline cost 244 and 247 µs of CPU per vector.

Three alternating pairs of one-node runs compared ab5bce3 with f7d65e5, which differ only in their
documentation. They give the noise of such a comparison: saturation ranged from 454 to 539 queries/s on
`sift` and from 1,194 to 1,559 on `text`.
