# With many tied distances, a k between the knots missed the target

Found by an independent tester of the recall fixes (a model).

**Symptom.** On 2,300 to 2,600 multi-hot vectors, k = 200 to 240 got 0.870 to 0.884, while k = 173 and 300 got 0.92 or more. With
`--recall-quantile 0.9`, 6 of 9 such builds of 5,000 rows failed the gate at k = 18.

**Cause.** Any tie at the k-th distance is a hit. A query whose groups of ties end at 12 and 240 needs few lists at k = 100 and 300, and many
at 240. Interpolation assumes that the need is smooth in k.

**Fix.** The pilot and the fit measure each query at the end of the group that contains the knot's k. If that group continues beyond the next
knot, the previous knot is measured where the group begins. Every end of a group thus lies between two measurements that gain nothing from ties,
or below one. A query without ties, and a range of one k, are measured as before.

| 300 queries on multi-hot rows | Before | After | Without ties, by noise |
| --- | --- | --- | --- |
| 2,500 rows: lowest mean of 22 values of k; lists at k = 220 | 0.878; 9 | 0.974; 20 | 0.907; 32 |
| 8,000 rows with 6 of 96 components | 0.925; 9 | 0.960; 23 | 0.907; 36 |
| 5,000 rows, quantile 0.9: lowest share; lists | The build fails | 0.960; 12 | |
| The same in 128 dimensions, from k = 1 | 0.917; 9 | 0.977; 121 | 0.957; 28 |

Requests with 5 to 220 exclusions had 0.95 or more before and after, so their round is unchanged.

**Rejected.** A gate of every k would have no margin, and only 100 queries in a small index. Breaking ties by id would demand 90% of
thousands of duplicates, which no codes can rank.

**Cost.** About twice the lists on such data. With a quantile, two of seven builds read over 100 lists, as in the last row.

**Tests.** `test_tied_distances.py`, `TiedDistancesTest`.

## The precise tier

A default build with `--recall-quantile 0.9` answered 88% of 300 queries at the target at k = 19. That was no sampling error: of 4,000 queries,
85% reached it at k = 19 and 71% at k = 24. Those values of k read the precise lists, whose counts were measured only at k = 10 and 100, without regard to
ties, and fell from 96 to 16 between them.

The first page of the precise tier is now measured at the ends of the groups too, and its count never falls as k grows. All 4,000 queries then reach the target at
k = 10 to 29, with 170 lists.
