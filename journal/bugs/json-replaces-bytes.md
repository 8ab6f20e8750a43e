# JSON returned U+FFFD for the bytes of an attribute that are not UTF-8

**Found by** an independent test.

**Symptom.** For a binary Parquet column, HTTP, `get` and `search` returned other values than the index had, and distinct values became equal. An upsert of the
output of `get` stored the replacement characters.

**Cause.** JSON strings are Unicode, and the writers replaced invalid bytes.

**Fix.** Each such byte becomes the escape of an unpaired surrogate, `\udc80` to `\udcff`. Python's `json` then yields the same string as the Python client,
and the JSON Lines reader converts it back. Base64 in an object would have changed the type of single values of a column.

**Limits.** A parser that needs valid Unicode refuses or replaces the escape. The HTTP front end refuses it in a request.

**Tests.** `test_bytes_that_are_not_utf8_can_be_written_back`, `test_json_has_the_same_strings_as_python_for_bytes_that_are_not_utf8`.
