# A build was served with a third of its rows in RAM

**Found by** `benchmarks.write_cycle`; see [the run](../write-cycle.md).

**Symptom.** A build of 3 million rows took 220 s beside sustained upserts. Once it was published, 7% of the queries of the next minute missed their
deadline, against 0.3% before, and upserts stopped.

**Cause.** The version lacked a million upserts. It was compacted before its publication only if those exceeded a third of the nodes' write memory, so it
started far above the limit at which a served version refuses upserts to protect its queries.

**Fix.** That limit also starts the compaction before a version is loaded. A failure of that compaction still prevents the publication only if the RAM does not suffice.

**Cost.** Such a publication takes one more compaction, which would otherwise have followed it.

**Test.** `tests/test_upsert_limit.py`.
