# An omitted attribute keeps its value in another embedding space of the tag

**Found by** the lifecycle model, with seeds 215 and 231. **Open.**

**How it shows.** A tag serves a version without an attribute, and has another version with that attribute in another embedding space. An upsert omits the attribute. The other version then
returns the earlier value instead of null, also after a rollback to it. That version has the row's earlier vector too, so the rollback needs `--allow-missing-upserts`.

**Cause.** Not traced.

**Fix.** None was tried.

**Tests.** `test_omitted_attribute_is_erased_in_another_space_of_the_same_tag` is an expected failure.
