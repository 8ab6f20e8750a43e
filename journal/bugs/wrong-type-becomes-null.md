# A value of the wrong type for an added attribute became null

**Found by** an independent test (a model).

**Symptom.** An update of `stock` to "many" was acknowledged while a build added `stock` as an integer, and the new
version had null.

**Cause.** The type is known only after the build has read its input, and a version reads a value that it cannot hold as
null.

**Fix.** The publication counts the rows that have such a value since the export, and is refused until they are written
again. The write itself cannot be refused: taking the type from the first write would refuse the right values after a
wrong one, and JSON Lines have no schema to read at the start.

**Cost.** A version that adds an attribute reads the log from its export instead of from the start of its build. A value
that a node accepts before it learns of the stored version, but commits after the check, is [refused](write-between-check-and-switch.md).

**Tests.** `test_value_of_the_wrong_type_for_an_added_attribute_is_not_served_as_null`.
