# An id list with only the unused column `id` deleted unrelated rows

**Found by** an independent test.

**Symptom.** The index had the ids of `sku`, from a table that also had `id`. `delete --ids` took a file with only `id` for
skus.

**Cause.** The reader skipped the columns of the index if the only name was `id`.

**Fix.** `delete`, `deny` and `allow` read them for every file with column names, and refuse that column without
`--id-column id`. `search` and `get` [followed later](id-list-unchecked-without-controller.md).

**Cost.** One call to the leading controller, without which such a file needs `--id-column`.

**Test.** `IdListTest.MatchesTheColumnsOfATableWithThoseOfTheIndex`.
