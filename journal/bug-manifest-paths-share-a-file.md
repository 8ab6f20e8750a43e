# A lost part was matched with another of the same name

**Found by** an independent tester of the fixes (a model).

**Symptom.** A manifest listed `part-0.parquet` and `late/part-0.parquet`. Without `late/`, 300 of 600 rows were published.

**Cause.** An export may have been copied, so `GetRelativePath` matches a suffix of each recorded path. Both match one file.

**Open,** and no fix was tried. If two paths match one file, their longest common directory could serve as the prefix.

**Test.** An expected failure in `tests/test_known_issues_input.py`.
