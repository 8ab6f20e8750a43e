# Correct answers of stored versions changed

**Found by** independent testers of upgrades (models).

**Symptom.** Filtered queries and later pages of a version of 0.3.0 got other ids from an upgraded node, also where their recall had sufficed.
During the upgrade they differed by entry node.

**Cause.** The corrections of recall read more lists for every query of a kind that might miss the target, and returned what those found.

**Fix.** For a version up to format 3, the plan first follows the rules of 0.3.0, and a shard corrects match rates only on request. The plan then continues with
the current rules, and returns the first answer if that has the target's share of the final one. New versions have format 4, so no node of 0.3.0 serves one.

Release 0.3.0 built three indexes of 60,000 rows of `text` and `rec`, and answered 86 kinds of request with filters, pages and denials. Of its 6,002 answers that reached
the target, 7 changed, each with a recall of at most 0.92: the final answer is itself an estimate. Of the others, 1,425 were corrected.

A tester of this fix (a model) found a tenth of the correct answers replaced at a k below the range, behind 900 exclusions. There, a result within
three standard errors of the last one now counts as a hit, and none is replaced. Within the range that could keep answers below the target.

**Cost.** Until the version is recalibrated, a filtered query with a k below 40 scans its first lists twice, and one that gets a margin takes one more batch.

**Withdrawn.** Computing the answer of 0.3.0 first made answers depend on the node, so be4140a8 removed it. A stored version keeps its rows and its
recall in a later release, but [not its ids](../../docs/reference/guarantees.md#not-guaranteed).

**Tests.** `tests/test_compatibility.py` compares stored versions with exact search.
