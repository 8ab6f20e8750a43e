# Nodes, compactions and builds applied a write by different rules

**Found by** a review of the design, and independent tests (all models).

**Symptom.** A build revived 100 deleted rows with replaced vectors. A compaction turned an integer attribute into
floats. One gRPC upsert with `has_signed_ids` made all ids above 2^63 negative.

**Cause.** The merge had its own rules for types and for an upsert of another tag after a delete. Only the clients
normalized the flag.

**Fix.** `ProjectRecord` gives a record its meaning for a version, and `ApplyChange` applies it to a row, for
compactions, builds, audits, `verify` and the row samples. A compaction projects with the schema of its version, and no
write changes a type. The flag counts only with a negative id, and not in a version with 64-bit ids, so stored logs are
corrected too. Nodes keep their columnar delta, which the property test compares with the others. One exception remains:
without `--as-of-revision`, the export may be newer than a delete, so a row that another tag has created again keeps the
export's vector, unless its own tag has upserted it or [serves a version without it](recreated-row-keeps-exported-vector.md).

A model test then found that an export that changes a type kept its own, older value where a written one did not
convert. That now needs an unknown revision too; otherwise the value is null, as on the nodes.

**Cost.** None that was measured.

**Tests.** `test_write_equivalence.py` and `KeepsTheTypesOfAttributesAndIdsOfALogOfAnotherSchema`.
