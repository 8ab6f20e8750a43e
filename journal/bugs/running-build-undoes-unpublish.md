# A running build undid `unpublish`

**Found by.** An independent tester of the catalog (a model).

**Symptom.** The daily build of a retired tag served it again, also to untagged callers.

**Cause.** Automatic publication treated the unpublished tag as a new one.

**Fix.** `unpublish` records the last reserved version, and the tag's builds up to it are only stored.

**Cost.** None.

**Tests.** `ReconcilerTest.ABuildThatStartedBeforeAnUnpublishIsNotPublished`.
