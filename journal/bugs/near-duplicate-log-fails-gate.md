# A query log of near duplicates failed the build at the gate

Found by an independent test.

**Symptom.** With a log of one vector plus float noise, 2 of 10 builds failed with `the version fails the recall gate`, without trying more lists or bits.

**Cause.** The gate refuses at once if a shortfall is beyond sampling error, since that indicates damaged lists. It omitted only exact repeats from that test.
Near duplicates all miss the same row, so their standard error was 0 and one missed neighbor was significant.

**Fix.** Before the gate fails a build, it also omits each query that shares most of its ten nearest rows with other queries, and all if fewer than 20 remain. The
measured mean must still reach the target, so the shortfall leads to more lists, then more bits, and finally raw vectors. All ten builds now pass.

**Cost.** Damaged lists whose queries mostly share their neighbors take those retries before their build fails.

**Tests.** `test_a_log_of_near_duplicates_passes_the_gate`, `GateRoundTest.RetriesIfOnlyQueriesWithTheSameNeighborsAreFarBelowTheTarget`.
