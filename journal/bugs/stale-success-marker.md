# Yesterday's `_SUCCESS` covered today's unfinished partition

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With a day-old marker at the root of a table, a partition with a gap, or with an empty
`_temporary`, was published.

**Cause.** Any marker excused gaps, and only files counted for the age of a staging directory.

**Fix.** Directories count too. A marker covers only parts that are at most 30 minutes newer, which leaves
time for a copy that writes the marker first. A slower copy of an export with gaps needs
`--allow-incomplete-export`.

**Test.** `ExportChecksTest.IgnoresTheSuccessMarkerOfAnEarlierJob`.
