# The audit rebuilt a healthy index

**Found by** an independent test (a model).

**How it showed.** After 600 upserts, searches with 8 vectors made the controller report a recall of 0.32 among the
written rows, and rebuild. The answers had 0.99.

**Cause.** The audit scored the results of one vector at the k of its plan. Written rows are searched only as deep as
the merged answer reaches, and the plan of a minor vector may end early. Rows that writes hide also counted as denied
ids.

**Fix.** The node marks such results with the depth that the request needed. The audit then uses the recall of the
merged answer, and counts written rows only to that depth. Denied ids are counted from the denylist.

**Cost.** An audit scores merged answers for up to 1,000 vectors, so it has fewer answers if all requests have several
vectors and the index has upserts.

**Tests.** `test_searches_with_several_vectors_raise_no_alarm_among_written_rows`.
