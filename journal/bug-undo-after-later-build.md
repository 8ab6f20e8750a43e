# The undo of `unpublish` can leave untagged callers on the new model

**Found by** an independent tester of the fixes of model tags (a model).

**How it showed.** After `unpublish --allow-space-change`, the old tag was built once more, or the new tag was built with
`--allow-space-change`. `publish` of the old version then succeeded, but untagged callers of the old model kept a recall
of 0.09. If the new tag was unpublished instead, they were refused. Release 0.3.0 moved them back. Conversely, after a
rollback had changed the new tag's space, the same command moved them without an option, as in 0.3.0.

**Cause.** The record of where those callers moved is erased by any publication of the old tag, and by a publication of the
new tag whose space was not compared, but not by a rollback.

**Fix.** None yet. The change that caused it stays, because before it, reusing a tag's name moved callers without any option.

**Tests.** The last two expected failures of `tests/test_known_issues_catalog.py`.
