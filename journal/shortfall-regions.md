# The last resort for a detected shortfall

## Problem

An audit can prove that some queries miss the recall target where no calibration follows: the version has no stored
queries and the traffic has under 300, the codes are fixed, rebuilds are off, the build fails, or the new model misses
the same queries again. Those answers then stayed wrong without an error.

## Options

These were compared by their consequences. Only the last was built.

| Option | Consequence |
| --- | --- |
| Calibrate on the few queries alone | The margins need 300 independent queries, and the model would not cover the other traffic |
| Refuse every query near the affected ones | A recall of 0.88 for all traffic would become an outage |
| Make every query check its own answer | Several times the reads for all traffic, because of a kind with 2% of it |
| Tell the nodes at run time | An answer would no longer depend only on its version |
| Publish the same model with a ball around the affected queries, inside which they check themselves | Chosen |

The version needs no worker and shares all lists, so it is served within seconds. Queries in the ball take the path of those
that calibration has never seen: more lists at once, and then further batches or a refusal by their own estimate.

The ball has twice the squared distance of the farthest affected query from their mean. If the kind is not a region, as
with the largest k, it covers about all traffic. A compaction keeps the regions, and a calibration drops them.

## Few distinct queries

These single runs send a narrow topic to 20,000 `tower` rows at k = 100. The stored sample completes that of the recalibration.

| Distinct queries | Recall at first | After a recalibration | With a shortfall region |
| --- | --- | --- | --- |
| 200 | 0.62 | 0.93 | Not needed |
| 60 | 0.61 | 0.94 | Not needed |
| 20 | 0.61 | 0.57 | 0.95 |
| 5 | 0.67 | 0.84, which is within the noise of five queries | Not started |

I had expected the recalibration always to help. With 20 queries a second one gave 0.60, for a reason that I have not found.
A region therefore follows the first correction that had under 300 live queries and has not helped.

## Traffic that repeats a few queries

Five queries with a mean of 0.84 say nothing about the model, but their recall has no noise: every request gets the same answer. If traffic with under 30 distinct queries
has 100 audited requests whose mean misses the target, those with 16 requests and a recall 0.01 below it now get a region at once. It has exactly these
points. A ball around a few unrelated queries would cover all traffic, and a recalibration [raises the counts of all queries](bugs/popular-query-causes-recalibration.md).
The region of any other frequent query has the same shape.

## A shortfall inside a region

The estimate of a query's misses is not a proof. It overlooks 10 close variants of an item, for example, and the controller then only repeated its corrections.

| Option | Consequence |
| --- | --- |
| Refuse every query of the region | A ball can cover all traffic, most of which is healthy |
| **Publish the region again with a higher `strictness`** | Each step doubles the first lists and quadruples the estimated misses, and the first one also changes to the precise lists |

The queries therefore reach the target or are refused by their own estimate, after at most 8 steps of one audit each. Only answers that were neither refused nor flagged
cause a step, or the refusals themselves would raise it to the limit.

## More than 64 regions

A review found that the 65th region replaced all others by one region of all queries with a strictness of 0, so that corrected queries missed the target again. That region
now replaces only the least strict ones, and has their strictness. Giving it the highest strictness would multiply the reads of all traffic by up to 256.

## What remains

A shortfall among the written rows gets no region, and is corrected only by a rebuild or a compaction. Nodes could search those rows more strictly inside a region. That was
not built: the audit names all queries with a written neighbor, so the region would cover the traffic and multiply the reads of its lists, which are not at fault. The audit
would then also find no shortfall, so no rebuild would remove the region. `KnownIssueAShortfallAmongWrittenRowsGetsNoRegion` shows the present behavior.

**Tests.** `ShortfallRegionsTest`, `test_five_queries_slightly_below_the_target_are_corrected_alone`, `test_shortfall_that_queries_cannot_estimate_is_corrected_or_refused`.
