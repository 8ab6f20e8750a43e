# `search` reordered or omitted query parts

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With `part-0` to `part-11`, 100 of 120 rows had the answer of another query. A missing part
shifted the later rows.

**Cause.** `search` applied none of the checks of a build to its directory.

**Fix.** It applies those of the file order and of completeness, and takes `--file-order` and
`--allow-incomplete-export`.

**Test.** `test_search_refuses_query_parts_that_are_misordered_or_missing` in `tests/test_input.py`.
