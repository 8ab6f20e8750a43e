# Any two versions of format 1 or 2 counted as one embedding space

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With two models that 0.2.0 had built, a plain `unpublish` moved untagged callers to the other one, at a recall of 0.013.

**Cause.** Without a row sample on either side, `FindSpaceChange` reported no change.

**Fix.** Such versions with different tags cannot be compared, so the callers are refused, as when the store is unavailable. Under one tag,
the tag is the only evidence, and a stored version can still be published.

**Cost.** Two such tags of one space need `--allow-space-change`.

**Tests.** `StoredSpaceTest.CannotCompareTwoModelTagsWithoutARowSample`.
