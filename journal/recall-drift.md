# Noticing and correcting drift

The audit and the sample described here were replaced; see `exact-audit.md`.

The promise is calibrated on a sample of queries. When traffic gets harder, the probe model follows
only part of the way, because its upper limit and its routing budget stay where they were.

## Estimating live recall

Exact neighbors of a live query would take a pass over the input. A node instead repeats the query
with three times the lists and groups, and measures the overlap of the two answers. Overlap alone
overstates recall: the deep probe has the same quantization errors, and misses neighbors too. So the
gate measures both overlap and true recall, and the audit reports

    gate recall + 1.5 x (live overlap - gate overlap)

The factor assumes that misses fall in proportion to the lists read. I expected the estimate to be
blind to queries that lose more to quantization. On these shifts it was not (500,000 rows, 2,000
queries, `probe_model_benchmark --mode evaluate`; each cell is true / estimated recall):

| Queries | k = 10 | k = 100 | k = 1,000 |
| --- | --- | --- | --- |
| Generated, as calibrated | 0.909 / 0.911 | 0.905 / 0.906 | 0.902 / 0.902 |
| Generated, hardness 1 | 0.777 / 0.778 | 0.833 / 0.827 | 0.873 / 0.863 |
| Generated, calibrated on base vectors | 0.887 / 0.885 | 0.883 / 0.884 | 0.892 / 0.890 |
| `text`, noise of half the query's norm | 0.889 / 0.890 | 0.896 / 0.899 | 0.926 / 0.934 |
| `text`, noise of the query's norm | 0.838 / 0.834 | 0.852 / 0.849 | 0.924 / 0.934 |
| `text`, random directions | 0.577 / 0.571 | 0.592 / 0.587 | 0.812 / 0.787 |

At k = 1 the estimate was off by up to 0.02 with no drift, which is the sampling error of the gate's
1,000 queries. More audits do not reduce it, so the controller's threshold includes a term for it.

The third row is why a version calibrated on base vectors says so. On `text`, whose queries are
distributed like its items, calibration on base vectors held (0.903 to 0.918 on real queries at k up
to 100).

With overlapping shards, the deep probe at first stayed in the same home as the query, so both answers
lacked the same neighbors. With 8 disjoint shards and a `home_skipped_share` raised to 0.5 after calibration,
true recall was 0.68 and the estimate 0.97. Deep probes now ignore that share, and the estimate is 0.57. On a
mild shift the difference is small: 1.5M `sift` rows in 16 shards with overlap 4, designed for one half of the
query space and searched with the other, had a recall of 0.912 at k = 1,000, estimated as 0.918 before and 0.915
after. A deep probe still skips `max_skipped_share`, because the gates of format 1 were measured that way.

## Which queries to audit

Ten nodes under unchanging traffic started two needless recalibrations in an hour, at estimates of 0.896
over 2,460 audits and 0.879 over 86. The true recall, measured for the second version, was 0.903. My first
guess was that several nodes audit the same popular query, but the ten most popular are too few for that.

A node audited the first query that it answered after a 5 ms sampling interval. On a busy node, the chance
that an answer is the first after some instant is proportional to the gap before it, which is the query's own
service time. So the audits favored long, hard queries. A node now audits exactly every 400th answer.

| Audited query | Estimate, with its standard error over 10 nodes |
| --- | --- |
| The first after the interval | 0.8955 ± 0.0022 |
| **By count** | 0.9039 ± 0.0025 |

Each row is one run of 35 s at 9,000 queries/s, with one audit in 40 queries and a gate recall of about 0.903.
The sample for recalibration is still drawn by time. It errs toward harder queries, which costs reads and not recall.

## Which queries to recalibrate on

| Option | Outcome |
| --- | --- |
| A uniform sample since the version was published | Not built: after a shift it is mostly old traffic |
| The newest 6,000 distinct queries | Used by a normal build. With a small pool of new queries it stays mixed with old ones |
| **Only queries seen after the drift was detected** | Costs up to 30 s of collection |

The controller pulls the samples over gRPC when it needs them. The alternative, nodes writing them to
the object store, would keep users' queries there permanently and need its own garbage collection.

## When recalibration is not enough

Recalibration cannot add bits. Over k = 1 to 10,000 it succeeded for hardness 1 and for noise of the
query's norm, at up to ten times the lists for k = 1, so I first left out an automatic rebuild. That was
wrong. With k = 100 to 1,000 the pilot chooses codes whose ceiling is just above the target, and on a
cluster every recalibration for hardness 1 failed with a ceiling of 0.899 while recall stayed at 0.868.

The monitor now follows such a failure with a full build of the same input on the live sample. It
does so only right after the recalibration has checked that the input is unchanged, and only if no other
build is unfinished, since it would otherwise publish old data over newer data.

| Case | Detected | New version served |
| --- | --- | --- |
| 60,000 rows, k = 30, one audit in 20 queries: recalibration | Within 9 s | 12 s after detection, 10 s of it collection |
| 300,000 rows, k = 100 to 1,000, defaults, 780 queries/s: rebuild | 36 s | 120 s after the shift |

## Consecutive versions

Ten versions of 60,000 generated rows, each with 10% churn, 0.1 more drift and a new rotation, served
2,000 unseen queries each with a mean recall of 0.903-0.951 at k = 10 and 0.906-0.909 at k = 1,000,
where at most 0.70% of queries were below 0.80.

## One run of release 0.2.0

It used two reference nodes and two workers on a loaded machine, 300,000 generated vectors, k from 100 to 1,000
and 780 queries/s. A shift to `--query-hardness 1` lowered recall from 0.905 to 0.867. It was detected after 36 s,
recalibration missed the target after 63 s, and the rebuilt version served from 120 s with a recall of 0.905.
