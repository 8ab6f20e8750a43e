# A lost part was matched with another of the same name

**Found by** an independent tester of the fixes (a model).

**Symptom.** A manifest listed `part-0.parquet` and `late/part-0.parquet`. Without `late/`, 300 of 600 rows were published.

**Cause.** An export may have been copied, so a suffix of each recorded path was looked up separately. Both matched one file.

**Fix.** One prefix is removed from all paths of a manifest: the common directory under which most of them exist. A path that
is then missing may still match by a shorter suffix, as after a copy into one directory, but only a file that no other path has.
A relative path into an existing directory keeps its prefix, and a missing file is also expected beside its recorded siblings.
Without those two rules, a tester (a model) had 300 of 400 rows published.

**Test.** `ExportChecksTest.MatchesAFileWithOnlyOnePathOfAManifest` and `FindsTheFilesOfAManifestThatHaveDifferentPrefixes`;
`test_lost_part_with_the_name_of_another_is_refused`.
