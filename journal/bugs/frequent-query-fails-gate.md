# One frequent query could fail the gate of a healthy build

Found by a developer's sweep of random builds (a model), after a tester's lead.

**Symptom.** With a cold-start vector as half of the log, the gate refused a build at k = 3 with a mean of 0.81.

**Cause.** The fit interpolated that query's recall between two list counts, although 0.9 of three results is two. The gate counted
its repeats as independent queries, so the shortfall looked like proof of a damaged index, and was not retried.

**Fix.** The fit takes the lower of the two recalls for a repeated query. The gate's significance test omits repeats, and its measured
limits, which raise the counts and then the bits, still include them.

Below `--k-range`, a k at which such a vector misses its neighbors is still refused: most requests would miss the target there.

**Test.** `RetriesIfOnlyAFrequentQueryIsFarBelowTheTarget`.
