# A filter for another kind of row had a recall of 0.77

Found by an independent test.

**Symptom.** Two kinds of row varied in different dimensions. Queries of one kind with a filter for the other reached 0.77 at k = 10 and 0.84 at
k = 100, without an error.

**Cause.** The codes give no bits to the dimensions in which a list's rows hardly vary, and these queries lie in exactly those. Three faults hid that:

- The filter round bounds a mean over all sampled filters and queries. Here 67 of 200 curves ended below the target at k = 100, and the mean passed.
- A filter on a frequent value never checked its codes, unless its scans showed a displacement.
- The estimate of a distance's error was 0.0007, where the true error was 0.0092. It divided the error of the dimensions without bits among a
  row's copies, which all lack the same ones, and it ignored the weights with which the encoder assigns the bits.

The first guess was that the filter avoids the query's nearest lists. It does not: those lists had 1.3 to 1.7 times the filter's share of all rows. Checking
the codes of such filters left the recall at 0.766, and so did checking those of every filter with the old estimate.

**Fix.**

- A filter knot records whether significantly more of its curves end below the target than codes with half of the allowed misses would explain. Queries
  with that attribute then check lists and codes, as do all whose filter avoids their nearest lists. Checking the codes of every unusual filter was
  tried: on a version without precise lists it refused a correct answer, because the estimate overstates the misses of a small k.
- The error of a quad without bits is the largest that the encoder's rule allows, and a mean of copies keeps it.

| 40,000 rows on three nodes; recall and lists | k = 10, before | After | k = 100, before | After |
| --- | --- | --- | --- | --- |
| The other kind | 0.766, 308 | 1.000, 739 | 0.837, 387 | 0.989, 793 |
| The query's own kind | 0.981, 247 | The same | 0.989, 328 | The same |
| An independent half | 0.974, 317 | 0.974, 322 | 0.963, 325 | 0.964, 328 |

**Cost.** On 40,000 `tower` rows no knot was marked. Independent filters for 50%, 10% and 3% and one topic read the same lists as before at k = 10, 100
and 1,000. A filter for half of the topics read 4% more at k = 10 and 2% more at k = 100. Queries without a filter are unchanged unless they check their codes.

**Limits.** A stored version has no marked knots until its next build or `recalibrate`. The errors of one row from different shards still count as independent.

**Tests.** `test_a_filter_for_another_kind_of_row_keeps_the_promise`, `ResidualErrorTest.CopiesDoNotAverageOutTheDimensionsWithoutBits`.
