# Attribute values changed on their way in or out

**Found by** five independent tests, and a review of the other conversions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Ten 19-digit decimals had one stored value | A decimal with a scale became float64 unchecked, as did Python's `Decimal` | `ParseDecimalKey` returns an integer, a float that reproduces every digit, or an error |
| JavaScript rounded an integer attribute, and had no exact form to send | Only ids were strings | HTTP returns an integer from 2^53 as a string, and `ConvertKey` accepts that and `"Infinity"` |
| HTTP stored 2^53 + 1 as 2^53 beside a float | The column became float before validation | Each value passes `ConvertKey` |
| Python wrote the year 9999 as 1816 | NumPy converted a list to its finest unit first | Each unit is converted by itself, and back again as a check |
| JSON Lines read 1e308 as infinity | That value stood for infinity | A rewritten number is an object, not a number |
| Nanoseconds were dropped, distant times saturated, integers beyond 64 bits were rounded, and an unpaired surrogate became U+FFFD | No check | Refused |
| Years outside 0 to 9999 and floats above 2^64 could not be written back | The parser was narrower than the writer | Both agree |
| `rating=4.5` was no float | Directories had no floats | They use `ParseDecimalKey` for a float attribute |

Strings convert only to numbers that JSON cannot carry. Converting `"7"` too would have hidden a column of the wrong type.

**Cost.** An export with nanoseconds, or with decimals of over 17 digits, must round them. An HTTP client gets strings for large integers.

JSON returned U+FFFD for the bytes of a binary column that are not UTF-8, until [a later fix](json-replaces-bytes.md).

**Test.** `tests/test_attribute_conversion.py`, `KeyConversionTest`, `JsonLinesReaderTest.ReadsAnAttributeExactlyOrRefusesIt`.
