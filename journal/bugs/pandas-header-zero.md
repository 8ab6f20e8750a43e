# The header of an unnamed pandas `Series` was denied as id 0

**Found by** an independent tester of builds (a model).

**Symptom.** `Series([17]).to_csv("ids.csv", index=False)` writes `0` and `17`, and `deny` denied both.

**Cause.** The header is a valid id.

**Fix.** A `.csv` or `.tsv` file whose first row is `0` is refused, with `--id-column 0` and the header `id` as the two
remedies. It is read if 0 recurs, since both readings then agree. An exception for files that continue with 1 and 2 was
removed: the `Series` 1, 2, 3 has the bytes of the list 0, 1, 2, 3, and the manual has always required a header of CSV.

A `Series` saved as `.txt` has the bytes of a text list that starts with 0. Such a file [now needs an option](delete-reads-wrong-pandas-ids.md) too.

**Test.** `IdListTest.RefusesAFirstRowThatMayBeTheHeaderOfAnUnnamedSeries`.
