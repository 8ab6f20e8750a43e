# Noticing and correcting drift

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

## Which queries to recalibrate on

| Option | Outcome |
| --- | --- |
| A uniform sample since the version was published | Not built: after a shift it is mostly old traffic |
| The newest 6,000 distinct queries | Used by a normal build. With a small pool of new queries it stays mixed with old ones |
| **Only queries seen after the drift was detected** | Costs up to 30 s of collection |

The controller pulls the samples over gRPC when it needs them. The alternative, nodes writing them to
the object store, would keep users' queries there permanently and need its own garbage collection.

Recalibration cannot add bits. It succeeded for hardness 1 and for noise of the query's norm over
k = 1 to 10,000, at up to ten times the lists for k = 1. If it fails, the monitor retries with a
doubling interval, and the next full build uses the live sample. An automatic full rebuild was
rejected: it would displace the rollback version and could publish old data over an operator's newer
build.
