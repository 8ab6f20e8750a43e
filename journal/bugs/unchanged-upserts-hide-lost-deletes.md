# Upserts of unchanged rows hid lost deletes

**Found by** an independent test.

**Symptom.** An export from before 50 deletes was published with a later revision, if they alternated with upserts of
unchanged rows.

**Cause.** A write without an effect counted as present.

**Fix.** A write [counts only if it changed its row](../export-revision-check.md).

**Cost.** None.

**Test.** `test_unchanged_upserts_do_not_hide_lost_deletes`.
