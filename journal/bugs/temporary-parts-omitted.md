# Parts under temporary names were left out of a build

**Found by** two independent testers of the input fixes (models).

**Symptom.** After an interrupted copy, 600 of 1,000 rows were published without a warning if a directory's only part
was `.data_0.parquet.Ab3xYz`, `.000000_0.Ab3xYz` or in `.~tmp~`. Where two Spark jobs had appended to one directory,
one job's part stood in for the other's missing part, even beside its `.crc`.

**Cause.** A temporary file or checksum counted only through its part number, or under a few names.

**Fix.** One rule, in `missing_files.cc`: a file that refers to a vector file requires that file, if the input's
directory or glob would select it. It refers to one by its name (the vector file's, with a suffix), by lying in a
hidden directory whose name says that it is temporary, or as a [manifest](missing-last-part.md). A suffix of plain words,
such as `.bak`, is a person's, and is ignored. Part numbers are also counted for each Spark job.

Two ordinary cases leave a checksum without its file, and are accepted: the part was renamed, so that no selected file
has a similar name and one has no checksum; or `rm *` deleted an earlier export, whose checksums are over 30 minutes
older than every part.

**Cost.** The leftover of an earlier interrupted copy fails a build until it is deleted.

**Test.** `ExportChecksTest.RefusesAFileThatExistsOnlyUnderADerivedName`, `CountsThePartsOfEachAppendedJob` and
`IgnoresFilesThatAreRenamedOrHiddenOnPurpose`; `tests/test_input_ambiguity.py`.
