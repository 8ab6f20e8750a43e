# A model tag that was built again from another model served the earlier model's upserts

**Found by** an independent test.

**Symptom.** After `unpublish`, with or without `--delete-versions`, a build of the tag from another model had the vectors that were
upserted for the earlier one. The earlier model's stored version likewise received the new upserts. A tag that had changed its space before
`unpublish` went back to its first space.

**Cause.** A build took its space id only from a served version of its tag. Every other build had the id 0.

**Fix.** The controller gives each build the space of its tag's latest version or unfinished build, served or not, and the build compares its
input with that version. A tag with neither begins a new space if the index has writes. The build log has the id, so that upserts during the
build carry it.

| Option for a deleted tag | Result |
| --- | --- |
| Record the next id in `UnpublishedTag` | Those entries expire, release 0.5.0 wrote none, and it misses tags whose versions are still stored |
| Compare the export with the upserts in the log | An upsert may move its row anywhere, so a few of them prove nothing |
| **A new space whenever the catalog has no trace of the tag** | Needs no record of the past. If the model was the same, the publication counts the earlier upserts as missing |

**Cost.** One more comparison in the build of an unserved tag. On an index with writes, a new tag is not published while a node of 0.5.0 runs.

**Tests.** `test_reused_tag_does_not_serve_the_upserts_of_its_earlier_model`, the three tests after it, and
`test_first_builds_of_two_models_do_not_share_the_upserts`.
