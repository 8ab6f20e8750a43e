# Every build failed while one attribute was null in all rows

**Found by** an independent test (a model).

**Symptom.** After an update had cleared `sale_price` everywhere, the next export was refused, even with
`--attribute-types`.

**Cause.** A column's type came only from its values.

**Fix.** A column without values has the declared type, or else that of the served version or of its Parquet column. A
JSON field that no row has is still refused unless it is declared, because it may have been renamed.

**Cost.** The first stage parses the lines of a JSON file until it has seen each attribute once.

**Tests.** `test_attribute_without_values_keeps_its_type` and the two tests after it.
