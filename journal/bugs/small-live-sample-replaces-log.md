# A few live queries replaced the stored sample, or failed a reshard

**Found by** independent tests (models).

**How it showed.** A retraining calibrated on 400 live queries instead of the 4,000 of the build, and then read 1.4
times as much. `reshard` of an index without `--queries` was refused once it had answered 1 to 299 queries.

**Cause.** The live sample was used alone from 300 queries. A reshard was treated as a recalibration, which has no
purpose without new queries.

**Fix.** The stored queries fill the live sample up to their own number. A reshard falls back to the indexed vectors.

**Cost.** A build without `--queries` reads the stored sample, of a few MB.

**Tests.** `test_few_live_queries_do_not_replace_a_larger_stored_sample`, `test_reshard_ignores_a_few_live_queries`.
