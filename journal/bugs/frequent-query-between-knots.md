# With a frequent query, the mean recall was 0.83 at values of k that the gate skipped

Found by an independent test.

**Symptom.** One vector was half of the log and of the traffic. Four of twelve builds had a mean recall of 0.83 to 0.885 at k = 4, 12 or 16.

**Cause.** The fit measures the knots, and the gate adds one k between each two. That bounds a mean of many queries, which is smooth in k. The recall of one
query is a step function: one missed neighbor costs it 0.25 at k = 4.

**Fix.** The gate measures each frequent query at every k below 100, and in steps of at most 2% up to 1,000. It adds the lower of the other queries' means at the
two adjacent points. A mean below the target has the usual remedies: more lists, the precise tier, more bits. The lowest mean of the twelve builds is now 0.902.

Giving only the frequent vector more lists would be cheaper, and was not built. The sample merges a user's near duplicates into one query, so the gate would
pass on a remedy that most of those requests do not get.

**Cost.** About 230 searches for each frequent query and task of the gate. A log without a query of 1.5% of the requests costs nothing. A version whose
frequent query puts the mean below the target reads more for all queries at that k.

**Limit.** Exclusions are still measured only at their calibrated points.

**Test.** `test_traffic_with_a_dominant_query_reaches_the_target_at_every_k`.
