# CPU cost of a build

[demand-training.md](demand-training.md) has since replaced the choice of copies that this entry describes.

The budget for `sift` is 150 µs of CPU per vector. With [learned spilling](spilling.md), the first
million vectors cost 385 µs, 212 of them in `refine` and `spill`. The constraint was at most 1.5% more
reads per query.

Each row below is one run of `local_build_benchmark` under `perf record`, on the first million vectors
of `sift` with k from 1,000 to 3,000 and 6 threads. The 32-core Zen 5 machine had a load average of 34
to 58. Stages whose code did not change varied by about 10% between runs. Reads are deterministic:
the calibrated mean at k = 1,000 / 3,000. CPU is in µs per vector.

## Changes

| Change | `cluster` | `refine` | `spill` | Whole build | Reads |
| --- | --- | --- | --- | --- | --- |
| Before | 23 | 116 | 96 | 385 | 60.9 / 112.2 |
| Sums in registers, and the smaller changes below (commit 5cda5d1) | 16 | 76 | 61 | 301 | 60.9 / 112.2 |
| + unrolling and prefetching in the 8-bit kernel (f1b11f0), and batches of 1,536 instead of 512 in sampled rounds (906a233) | 15 | 53 | 51 | 268 | 60.9 / 111.6 |

The last two commits were timed together. Larger batches do not apply to `spill`, so its fall to 51
(56 in another run) belongs to the kernel. Of the remaining 268 µs, 104 are training and calibration,
whose total hardly grows with the input.

The profile separates the parts of the first commit:

| Function | Change | Before | After |
| --- | --- | --- | --- |
| 8-bit all-pairs kernel | Unrolled row loops, aligned panels, 16 rows for each pass instead of 8 (or 1, when fitting ramps) | 120 | 61 |
| Float32 all-pairs kernel | Unrolled row loops, aligned panels | 29 | 16 |
| Packing of panels | 4 x 4 shuffles instead of scalar stores | 19 | 12 |
| Selection of a vector's lists and queries, k-means updates | `-O3` on five files | 15 | 15 |

The 8-bit kernel was 31% of the whole build. The disassembly showed why:
at `-O2`, GCC did not unroll the loop over a tile's four rows, so each dot product loaded and
stored its sum on the stack. After unrolling, GCC still made 16 register copies for 8 dot products,
and a third of the samples followed the panel loads. The second commit addresses both. With the larger
batches the kernel takes 42 µs, and quantizing the candidates 9 instead of 19.

## Larger inputs

Only the batch size changes the lists, so it was also compared alone on four million vectors. Reads
were 102.3 / 170.4 with batches of 512 and 101.2 / 170.4 with 1,536. `refine` took 66 and 60 µs, while
the unaffected `spill` took 42 and 58, so that pair of runs does not measure the CPU gain.

All of `sift`, on 24 workers, fell from 352 µs at a load average of 45 (commit b9e1ad6) to 156 µs at 35
(906a233), which still misses the budget by 4%. The load and other commits contribute to that
difference. Reads went from 145 / 247 to 151 / 244, with a different calibration sample. The rise at
k = 1,000 exceeds the constraint. The comparisons on one and four million vectors suggest that the
batch size is not its cause, but that was not isolated at full size.

## Rejected

All with the batches of 1,536.

| Variant | `refine` | `spill` | Reads | Reason |
| --- | --- | --- | --- | --- |
| Adopted | 53 | 51 | 60.9 / 111.6 | |
| First demand round on one vector in 8 | 48 | 56 | 60.8 / 111.7 | The small index of `list_clustering_test` fell below its required fill of 93% |
| Two rounds on one vector in 8, 4,096 queries for each batch, 128 for each vector | 37 | 41 | 66.6 / 117.1 | 9% / 5% more reads |
| 9,216 queries for each batch, 512 for each vector | 59 | 65 | 60.4 / 110.2 | 1% fewer reads for 20 µs, which the budget does not have |

## Wrong guesses

- **The waste would be algorithmic**, in repeated distance passes and parsing of the neighbors'
  models. Most of it was in the generated code of two kernels, and decoding the models took under 2 µs.
- **`-O3` would speed up the scalar loops.** The largest, in the table above, did not move beyond
  the noise. Decoding the models fell from 1.7 to 1.0 µs.

## Not tried

`assign` (17 µs) and `pack` (26 µs) are unchanged. `pack` transforms a vector once for each of its
copies, about 8 µs in all, and `memmove` takes 12 µs across the build.

## Whole builds of release 0.2.0

A build of all of `sift` (10.8 million rows, 128 dimensions, uint8) takes 156 to 351 µs of CPU per vector
on shared 32-core Zen 5 VMs. The cause of the spread is unknown.

| VM | Workers | Store | CPU µs per vector | Seconds |
| --- | --- | --- | --- | --- |
| A | 24 | tmpfs | 156 | 92 |
| A, two more runs | | | 244, 247 | |
| B | 30 | Disk | 351 | 150 |

The next table uses the fastest run, and is per vector. The columns for the first million rows come from this command:

```
out/release/bin/local_build_benchmark STORE_DIRECTORY 6 'inputs: "/data/base.u8bin" metric: METRIC_L2
  queries_file: "/data/learn.u8bin" promise {min_k: 1000 max_k: 3000} shard_count: 4'
```

| Stage | CPU µs, 10.8M | CPU µs, 1M | Bytes written, 1M | Bytes read from the store, 1M | Expected as the input grows |
| --- | --- | --- | --- | --- | --- |
| `scan` | 2.4 | 1 | 22 | 0 | Constant CPU |
| `train` | 1.2 | 15 | 5 | 346 | A fixed total |
| `assign` | 9.6 | 17 | 316 | 195 | Falls toward 140 bytes written |
| `shuffle` | 0.9 | 0 | 0 | 0 | One more pass for each factor of 128 in partitions |
| `cluster` | 14.8 | 15 | 149 | 242 | Constant |
| `refine` | 50.1 | 53 | 6 | 3,420 | Constant CPU |
| `spill` | 39.5 | 51 | 513 | 739 | Constant CPU |
| `pack` | 21.1 | 26 | 373 | 625 | Constant |
| `verify` | 0.8 | 1 | 0 | 475 | Constant |
| `measure`, `calibrate` | 15.9 | 89 | 2 | 20,410 | The total grows only with the lists per query |
| Total | 156 | 268 | 1,389 | 26,450 | |

The cost per vector falls as the input grows. These builds of the generated 64-dimensional preset ran
on virtual machines over S3, with 40 shards and shared workers. They are from commit 3c168a0, whose
`refine` and `spill` take about twice the CPU of the table above. The largest took 531 s on 288 cores.

| Vectors | CPU µs per vector | Without calibration |
| --- | --- | --- |
| 1 million | 1,461 | 710 |
| 10 million | 362 | 235 |
| 100 million | 211 | 188 |
