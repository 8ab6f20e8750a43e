# `get --output rows.parquet` wrote JSON Lines

**Found by** an independent test.

**Symptom.** `upsert` refused the file as corrupt Parquet.

**Cause.** `get` ignored the extension, unlike `search`.

**Fix.** It refuses the extension of any other input format, before it creates the file. There is no other cost.

**Test.** `test_get_refuses_an_output_name_of_another_format` in `tests/test_write_input.py`.
