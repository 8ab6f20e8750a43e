# Extensionless JSON Lines is refused beside other vector files

**Found by** a developer (a model) who compared the manual with the promises.

**Symptom.** A directory with `us.parquet` and the JSON Lines file `de` is refused. Naming `de` in `--input` too builds it.

**Cause.** Neither the name nor the content tells such a file from unrelated vectors, such as those of users.

**Decision.** Reading it if it has the id and embedding columns of the other files was tried. A review (a model) showed that this
silently indexes unrelated files, so the refusal stays.

**Test.** `InputListingTest.ReadsAnAmbiguousEntryThatAnotherPatternNames` shows the refusal of such JSON, and the remedy.
