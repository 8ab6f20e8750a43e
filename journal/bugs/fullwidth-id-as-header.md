# A first id in fullwidth digits was taken for a header

**Found by** a developer (a model), among generated variants of an id list.

**Symptom.** The list `１２`, `7` denied only id 7, without a message.

**Cause.** Any text outside ASCII counted as a column name.

**Fix.** A field that starts with a fullwidth digit is no name, so it is refused as a malformed id, as in any other row.

**Test.** `IdListTest.RefusesAmbiguousAndMalformedText`.
