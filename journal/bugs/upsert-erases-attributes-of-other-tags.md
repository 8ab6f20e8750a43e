# An upsert without attributes erased them for all model tags

**Found by** an independent test (a model).

**Symptom.** A backfill that sent only vectors for one tag made the attributes null in the others.

**Cause.** The record had a null for each omitted attribute, and other tags applied it as an update.

**Fix.** The record marks the omitted attributes, and only the upsert's own tag clears them. Leaving them out of the
record would have made a build of 0.5.0 keep the export's values.

**Cost.** Up to 5 bytes in a record. Nodes of 0.5.0 ignore the mark.

**Tests.** `test_upsert_changes_only_the_given_attributes_of_other_tags`.
