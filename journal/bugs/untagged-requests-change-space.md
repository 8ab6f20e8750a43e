# Untagged requests moved to another model

**Found by.** Independent testers of the catalog and of the daily job (models).

**Symptom.** After `unpublish` of their tag, or a new model under that tag's name, untagged callers got OK
answers with a recall of 0.002.

**Cause.** They fell back to the only remaining tag without a comparison, and the retired name stayed the
default for any later version.

**Fix.** They move only to a version in the space that they last reached, or with `--allow-space-change`, and
are otherwise refused. Only the undo of the `unpublish` moves them back from another tag. Refusing `unpublish`
itself was rejected, since it would fail the documented model change even where every caller names its tag.

An independent tester of the fix (a model) found gaps in its first form. It recognized the undo by the default
tag's name, which other commands overwrite and which outlived a later change of space; the unpublished tag now
records its successor. It also took a deleted version for a match, which is now a refusal.

**Cost.** Untagged callers that switch models at `unpublish` need the option.

**Tests.** `tests/test_embedding_spaces.py`, from
`test_unpublish_does_not_move_untagged_callers_to_another_space` on.
