# The hexadecimal part numbers of Polars were read as decimal

**Found by** an independent tester of the clients (a model).

**How it showed.** With 24 parts such as `0000000a.parquet`, the right order was refused as ambiguous, and `--file-order numeric` gave
1,500 of 2,400 vectors another row's id. Without part `0000000c`, 2,300 rows were published.

**Cause.** The sort key and the search for gaps knew only decimal numbers.

**Fix.** A file stem of eight hexadecimal digits with leading zeros sorts as one number. If one in a directory has a letter, all
there are counted in base 16, from 0.

**Cost.** None.

**Tests.** `FileOrderTest.KeepsTheOrderOfHexadecimalParts` and `ExportChecksTest.FindsAGapAmongHexadecimalParts`.
