# A build served the upserts for a failed or cancelled build of another model

**Found by** an independent test.

**Symptom.** The first build of a tag failed or was cancelled after upserts were sent for it. The next build, from another model, was
published with their vectors. `unpublish --delete-versions` could not reset the tag, since it had no version.

**Cause.** A build took over the space of an unfinished build, and had no version to compare its input with.

**Fix.** Such a build compares its input with the upserts of that space, and [keeps the space only on evidence](../upserts-across-models.md#a-space-without-a-version).
Otherwise the publication counts them as missing. A tag that has only builds can be deleted.

A second test showed that another model's inserts passed beside matching upserts, so each call now needs its own evidence.

**Cost.** One task reads the retained log. A repeated build of the same model loses the space if one call has none of its 1,024 sampled rows, or
if it applies no write. The rows that were upserted since its export must then be sent again.

**Tests.** `test_build_does_not_serve_the_upserts_for_an_abandoned_build_of_another_model` and the three tests after it;
`test_build_does_not_serve_the_inserts_of_another_model_beside_matching_upserts`.
