# Upserts erased an attribute that a running build added

**Found by** an independent test (a model).

**Symptom.** 100 of 100 rows that were upserted during the build had a null `color`, which the writer was not allowed to
send.

**Cause.** An upsert replaces the whole row, and was validated against the served version alone.

**Fix.** Writes may set the attribute from the start of the build, and the publication counts the rows whose upsert
lacked it. Keeping the export's value on the nodes would need a read of the stored row for each upsert.

**Cost.** Until the build has finished, the attribute's type is unknown, so a value of the wrong type is accepted. The
publication [counts it](wrong-type-becomes-null.md).

**Tests.** `test_added_attribute_is_writable_during_its_build_and_not_erased`.
