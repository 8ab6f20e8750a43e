# The audit ignored a frequent query

Found by an independent tester of daily operation (a model).

**Symptom.** One vector with 4% of the traffic and a recall of 0.6 was never detected.

**Cause.** The kinds, the 1% rule and the quantile were tested on distinct queries only.

**Fix.** A vector with 2% of the requests is a kind, and both shares are also tested by request. On 150,000 rows of `rec`,
a correction started after 26 s. The recalibration was out of reach, and the rebuild raised the vector from 0.584 to 0.899.

**Cost.** More corrections. That version's gate, whose sample gives the vector over a fifth of the weight, read 143 lists
instead of 46.

**Tests.** `NamesOneQueryWithTwoPercentOfTheRequests`, `TailRuleCountsARepeatedQueryByItsRequests`.
