# Skipped files can hold rows

**Found by** an independent tester of input files (a model).

**How it showed.** A truncated `b.jsonl` beside its complete archive published 700 of 800 rows. The README lists the other cases.

**Cause.** `IsCompressedCopy` compares only names and sizes, and `IsJsonMetadata` misses some layouts of rows.

**Fix.** Open. An attempt covered four codecs and vectors as strings. It was left out because a review found that it would also index unrelated extensionless files.

**Tests.** None.
