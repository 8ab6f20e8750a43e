# A denied topic was recalibrated but never rebuilt

Found by an independent tester of the recall fixes (a model).

**Symptom.** With its nearest 8,000 of 30,000 rows denied, a topic with 2% or 7% of the traffic stayed at 0.78 through every correction.

**Cause.** Only the gate can demand more bits for a denylist. It tested one mean of all queries near denied ids, and those at the edge of
the denial hid the topic. For under 20 queries it also assumed recalls of 0 or 1, which detects little at a large k.

**Fix.** The gate tests the queries beyond each doubling of the denied results. From three queries, each counts as up to 25 results.
The tester's three cases now rebuild within a minute, and get 0.922 to 0.938.

**Cost.** More bits for such indexes. A topic with fewer than three of the gate's queries is still not tested.

**Test.** `GateRoundTest.QueriesWithFewDeniedResultsDoNotHideADeniedTopic`.
