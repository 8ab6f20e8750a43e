# A node that could not join raised no alert

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Two of five nodes with a mistyped cluster token were `down` in `status`, and no alert fired.

**Cause.** `FlashvecNodeDown` tested only whether the scrape failed.

**Fix.** It also fires when the controller counts more nodes as down than there are failed scrapes.

**Test.** `test_node_down_fires_for_a_node_that_can_be_scraped`.
