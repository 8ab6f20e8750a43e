# 782 long lists widened every entry of an index

**Found by** an independent test of recorded bugs.

**How it showed.** After 1,000 of 20,000 rows were upserted with 256 tags instead of 2, an unfiltered query read 495 KB instead of 43 KB.

**Cause.** Lists that exceed an entry's slots are in a dictionary of at most 200,000 elements. Beyond that, every entry got enough slots,
however few rows needed them.

**Fix.** The dictionary may instead have up to 16,384 lists of any size, if slots for them would store at least twice as many codes.
The query now reads 44 KB. All lists together take 15 MB instead of 20 MB, and 6 MB before the upserts, because the attribute-partitioned lists
hold a row once for each element.

**Cost.** Up to 64 MiB on every node for such an attribute, and a range filter on it visits the matching elements of the dictionary.

**Still open.** More long lists than that widen every entry, even in an index of billions of rows. Every node holds the dictionary, so it
cannot grow with the index. A pool of elements in each posting list would, but it needs a new format.

**Tests.** `LongListsExceedTheElementLimitOnlyIfThatHalvesTheCodes`, `test_few_upserts_of_long_lists_do_not_multiply_the_bytes_of_a_query`.
The two open cases are expected failures in `tests/test_known_issues_limits.py`.
