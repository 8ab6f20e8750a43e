# Auditing real answers exactly

This replaces the deep probes of `recall-drift.md`. They compared codes with codes, without the request's
exclusions, and read 0.90 to 0.94 where recall was 0.51 to 0.87. One counter modulo 400 chose the queries
for all indexes, so a client that rotated over four indexes left two unaudited.

## Where to score

| Option | Outcome |
| --- | --- |
| Nodes rerank a deep probe with vectors from the store | Not built: blind to what routing misses, and it keeps background queries in the serving path |
| Run the audit as a recalibration without its fit | Not built: five stages, a build record for each audit, and ground truth as deep as the largest exclusion list |
| One stage in which each task writes its top k | Not built: 8,192 tasks x 2,000 answers x 3,000 x 16 bytes is 790 GB |
| **One stage finds bounds, a second searches within them** | Reads the rows twice, and writes a small multiple of k for each answer |

The farthest id of an answer bounds its k-th exact distance. Looking up all ids would need a table of 6 million
in every task, so only the last 64 of each answer are used. One miss among them suffices.

The first 200,000 rows of each set, `--k-range 1000:3000`, 4,000 unseen queries at k = 1,000 to 3,000 through
one node, against NumPy in float64. No run raised a false alarm.

| Data | Independent | Audit | Answers audited |
| --- | --- | --- | --- |
| `sift` | 0.90553 | 0.90554 | 3,994 |
| `text` | 0.90648 | 0.90647 | 3,999 |
| `rec` | 0.91163 | 0.91163 | 3,996 |
| Generated | 0.90351 | 0.90351 | 4,000 |

An audit of 1,000 answers at k = 2,000 over 300,000 generated rows took 1.7 s of worker CPU on a loaded machine.
The 10% share and the 10 s interval follow from the aim of detecting drift within a minute at 10 million rows on
eight threads; that size was not measured.

## Sampling

Requests are chosen at random for each index and model tag, at a rate that adapts to about 1,000 a second.
Only answers of the current denylist revision are scored, since the catalog deletes older revisions.

The newest 6,000 distinct queries covered 30 s, so a burst became the whole sample of the next build. A
reservoir of requests with repeats would have given weights for free, but one query with 99% of the traffic would
leave 60 distinct ones. So the reservoir holds distinct queries with decayed weights.

## Detecting and correcting small kinds

Fixed k-means cells would split or dilute a kind with 2% of the traffic. The controller instead tests the
neighborhoods of the 64 worst queries, each without its center so that the mean is unbiased, and the ends of six
orderings. A correction gives 40% of the weight to hours of traffic, 40% to the last seconds and 20% to the affected
queries. These shares were not tuned.

Detection alone did not help. On 60,000 rows in two regions, one of them absent from the build's sample:

| Share of that region, k | Recall at detection | After a fit that ignored weights and kinds | After the present fit |
| --- | --- | --- | --- |
| 2%, 100 | 0.55 to 0.59 | 0.59 | At least 0.89 |
| 5%, 1,000 | 0.59 to 0.65 | 0.84 | At least 0.89 |

## Denials

I expected every large denial to need a recalibration, and the first two tests written for that found no
shortfall: a query reads more lists when it meets denied ids. With a region of 20,000 of 300,000 generated rows
denied, its queries had a recall of 0.946 at k = 1,000 at once. So a denial only advances the next audit.

What remains is a denial that sends queries to rows whose codes are too coarse for them. On 13,000 rows with a
2 s audit interval, recall fell to 0.23, and a rebuilt version that kept the target served 25 s after the denial.
That path takes as long as a build, or several if the precision must rise in steps.

## The rules in detail

These are the rules of release 0.5.0.

| Step | What happens |
| --- | --- |
| Sample | For each index and model tag, a node keeps in RAM up to 6,000 distinct queries weighted by their requests, whose weight halves in 6 hours; 3,000 whose weight halves in 10 s; and up to 1,000 random answers (16 MiB) since the last audit |
| Audit | Workers score up to 2,000 of those answers, with their k, exclusions and denylist, against an exact search of the version's stored vectors. The latest 4,000 give `flashvec_audited_recall` |
| Detect | The controller tests the mean, the 1% rule, the quantile, and kinds of query down to 2% of the traffic: regions, outliers, single vectors, and the extremes of k, exclusions and lists read. A single vector, or a kind under 5%, may lack 0.01. Only a shortfall beyond sampling noise counts |
| Recalibrate | 10 s later it fits a new model to both samples and the affected queries, and publishes a version that shares the lists. The rollback version stays |
| Rebuild | If the codes are too coarse for those queries, or the recalibration is refused, it builds the stored vectors again, and also trains on the version's trained queries. The rollback version stays. `controller.rebuild_on_drift = false` turns this off |

No step reads the input files. `flashvec recalibrate INDEX` and `flashvec rebuild INDEX --retrain` start the last two
manually. Nothing starts automatically while a rollback holds publication, or with fewer than 300 distinct
queries. Recalibrations start at least 30 s apart. That pause doubles, up to 6 hours, while queries of an already corrected region miss the target.
An outage lengthens neither that pause nor the one between audits.

Every build is calibrated under the denylist as of its start. When the denylist grows or shrinks by 1,000
ids, the next audit starts early. Denied rows stay in the lists, so `allow` takes effect at once. An audit drops the
answers from before the last 1,000 allowed ids.

An audit reads the stored vectors twice. Audits of a version start at least 10 s apart, and use at most
`controller.audit_worker_share` of the workers' time and `controller.audit_read_mb_per_s`. One that cannot run sets `flashvec_audit_failed`:
without workers that accept tasks, or for lists built by 0.2.0 or earlier whose input files have changed.

For 200 billion vectors of 128 dimensions, an audit reads 56 TB (8-bit) or 210 TB (float32). It takes about 110
core-hours, extrapolated from 0.5 ns for each pair of a query and a row and an assumed 1 µs to read a row. On
1,000 workers that read 1 GB/s each, that is 1 to 4 minutes. By default such a version is audited when it is published,
and then every two days; one of 1 billion vectors every 17 minutes.
