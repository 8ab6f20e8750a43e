# An unclosed quote hid the rest of an id list

**Found by** two independent testers, of builds and of the clients (models).

**Symptom.** `deny` exited with 0 and left 990 of 1,000 listed ids served, because one title started with `"`.

**Cause.** Arrow's CSV parser ends an open quoted field at the end of the file, or at any later quote, without
an error. The rows in between became one value of an ignored column.

**Fix.** `ReadCsvRows` splits rows itself. It refuses a field that is never closed, a multi-line field with
text after its closing quote, and one in which two lines have all fields and an integer in the same column.
The last is valid CSV, but is also what `"Limited` and a later `monitor 27"` give in an unquoted file.

**Cost.** About 80 lines replace a library call. Arrow has no strict mode and no comments, and a pass in front
of it would need the same quote tracking. Turning `newlines_in_values` off would refuse ordinary multi-line
notes.

**Test.** `IdListTest.RefusesAmbiguousAndMalformedText`, `ReadsTextAsItIsSaved`.
