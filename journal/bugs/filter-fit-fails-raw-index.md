# The fit of filters failed small indexes with raw lists

Found by a randomized test against a model of the index.

**Symptom.** A build of 400 rows with attributes and `--encoding raw` failed with `with filters on several attributes at k=1: no list count keeps the recall promise`. So did
compactions of such indexes that trained new lists.

**Cause.** If no budget met any margin of a filter knot, the only remedy was more bits, which raw lists cannot get.

**Fix.** With raw lists, such a knot gets four times its fitted budget, and its queries check their own answers. The gate still measures them.

**Cost.** More lists for those filters, in versions that could not be built before.

**Test.** `FilterRoundTest.RawListsThatNoBudgetFitsCheckThemselves`.
