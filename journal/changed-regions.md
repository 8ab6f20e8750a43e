# Regions in which writes are concentrated

## Problem

The gate judges a version by 100 to 2,000 held-out queries. Writes can change a part of the space that few or none of them reach, and the gate then passed:

| Writes before a compaction | Affected queries | Their recall afterwards |
| --- | --- | --- |
| The nearest 30 to 50 rows of a region deleted or moved | 1% | 0.71 to 0.88 at k = 10 |
| A tight topic of 200 to 600 rows upserted | 0.2% to 1% | 0.79 to 0.88 among its rows, at k = 100 |

Before the compaction both had 0.99: a query sees the hidden rows in its scans, and nodes search the written rows separately. The compaction erases both signals.

## Options

| Option | Result |
| --- | --- |
| Draw more held-out queries until 3,600 neighbors are written ones, then raise the counts | Not built. The whole sample of such an index has about 400. Every query would pay for 1%, and four times the lists gave the topic only 0.904 |
| Raise the counts near some anchors | Not built. Under `ip` the queries that need a topic are not near each other |
| Mark the lists with a high turnover | Not built. A query that misses a topic reads none of them, and the marks grow with the index |
| **Store the regions by sampled rows, and let a query near one check itself** | Chosen |

## Design

The merge of the writes samples the live, the written and the removed rows. A query of the sample, or a changed row as a query, marks the changed rows that precede all of an
equally large live sample, if there are 20. Uniform writes mark none, and cost nothing. K-means groups the marked rows into at most 32 regions of each kind, each stored as a
count and 16 rows. Written regions are found again from all rows written since the export. Removed ones accumulate until the next build from an export.

After its first batch, a query fits a normal distribution to its distances from those 16 rows. It is *near* the region if it expects 0.05 of its written rows, or 10 + k / 4 removed ones of all regions together,
before its last result. That needs no assumption about the metric or the shape of the region.

The gate counts its queries near each region at each k. Up to 2% of them, or five, may check themselves. For a region with more, it has evidence instead: the queries behind
a removed region must not be significantly below the target, and the written rows must reach it in the measurement itself.

## What failed

Each cell is the recall of the affected queries in one of three seeded cases with 15,000 to 20,000 rows of 48 dimensions, whose ordinary queries read about 20 lists.

| | Deleted, `ip` | Moved, `l2` | Topic, `ip` |
| --- | --- | --- | --- |
| Release 0.5.0 | 0.758 | 0.708 | 0.790 |
| Only changed rows as queries, with twice the lists and the usual check | 0.758 | 0.892 | 0.892 |
| Also the sample's queries | 0.889 | 0.891 | 0.892 |
| Four times the lists | 0.922 | 0.910 | 0.904 |
| And no allowance of three standard errors for a second batch | **0.947** | **0.984** | 0.904 |
| The precise lists at once | 0.993 | Trained again | **1.000** |

In 48 dimensions, the neighbors of one query are hardly nearer to each other than to other rows, so only a query finds them. I had expected lists to be the cause for the topic. It is the
codes: its rows are dense and lie at the end of the answer, so their miss rate is a multiple of the one that a query can estimate. A written region therefore reads the precise lists.

## Cost

Ordinary queries of those cases read 1% to 2% more lists on average, or 15% with the topic, all of it in the few queries near a region. Those take two or three batches and 50 to 400 lists.
A version with regions adds up to 1,024 distances and 256 KiB to each query. The gate runs once more if one of its queries checks itself.

## Limits

- A version stores [all removed rows if they are few](bugs/small-removed-groups.md). Otherwise it stores their densest groups. Fewer than 20 written rows form no region. The samples have up to 16,384 rows, so neither does a region with under about 0.1% of the changes.
- A build from an export has no earlier removed regions. A small region then has the recall of any other that is below a twentieth of the sample; cases with new lists had 0.75 to 0.89.
- Nodes of 0.5.0 ignore the regions.
