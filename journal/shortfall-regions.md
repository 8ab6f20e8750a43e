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

## What remains

The estimate of a query's misses is not a proof. If an audit finds a shortfall inside a region, the controller only
repeats its corrections with the usual backoff, and `status` shows the shortfall.
