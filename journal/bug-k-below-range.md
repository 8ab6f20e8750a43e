# A k below the range missed the target

Found by the developers, and measured by an independent tester (all models).

**Symptom.** With `--k-range 1000:3000` and items in groups of close variants, k = 1 got 0.846.

**Cause.** Codes for k = 1,000 need not rank the variants. Such a query already reads the lists of k = 1,000, so only more
bits would help, and every query would pay for them. That was not tried.

**Fix.** The gate measures k = 1, 3, 10, 30 and so on below the range. If a 95% interval is below the target, nodes refuse
every k below the next of those values, and name `--k-range`. Stored versions keep answering. The interval, unlike the mean,
keeps sampling noise from refusing a healthy k on some days; it lets a shortfall of up to about 0.02 pass at k = 1 with 1,000 gate
queries, and more with fewer.

**Cost.** A caller with a k below the range can be refused after a build.

**Test.** `test_k_below_the_range_is_refused_only_where_it_misses_the_target`.
