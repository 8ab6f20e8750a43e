# An HTTP upsert of the id "00123" overwrote row 123

**Found by** an independent test.

**Symptom.** The call succeeded, although a file with that id is refused.

**Cause.** The HTTP parser accepted leading zeros, signs and spaces in a decimal string.

**Fix.** A string must be the decimal form of its integer.

**Cost.** A caller that pads its ids must remove the padding.

**Test.** `test_http_refuses_an_id_that_would_return_as_another_text` in `tests/test_attribute_conversion.py`.
