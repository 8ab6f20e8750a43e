# Many scattered denials lowered recall on many shards

**Found by** an independent tester of the core (a model).

**Symptom.** With 55% of the rows denied, an index in 30 shards had a recall of 0.878. The same ids as `exclude_ids` gave 0.996.

**Cause.** A query reads further lists for denied ids as for that many exclusions. Exclusions are calibrated with deferred
shards, which can read many more lists than the model counts, and the second step deferred none.

**Fix.** Above k / 4 denied results, the second step defers shards too. Recall is 0.996, and 1.000 instead of 0.934 for a
target of 0.98.

**Cost.** The deferred shards read the lists of the first step again.

**Test.** `QueryPlanTest.DefersShardsForManyDenialsAsForExclusions`.
