# Tests of the lists that a query reads failed under load

**Found by** a developer (a model), when `test_replacing_every_row_adds_no_reads` counted 1,087 lists against 703.

**Cause.** The test read the nodes' counter `lists_scanned`, which includes the scans of hedged attempts. On a loaded machine, eleven runs of the same 60 queries counted exactly 703 lists
whenever the counter `hedges` stayed constant, and 706 to 968 with 1 to 39 hedges. The answers reported 703 in every run.

**Fix.** That test and those of `test_filter_access_paths.py` sum `cost.lists_scanned` of the answers, which includes repeated scans. Their limits are unchanged,
and a hedge can no longer raise the count with which they compare.
