# The undo of `unpublish` left untagged callers on the new model

**Found by** an independent tester of the fixes of model tags (a model).

**How it showed.** After `unpublish --allow-space-change`, the old tag was built once more, or the new tag was built with
`--allow-space-change`. `publish` of the old version then succeeded, but untagged callers of the old model kept a recall
of 0.09. If the new tag was unpublished instead, they were refused. Release 0.3.0 moved them back. Conversely, after a
rollback had changed the new tag's space, the same command moved them without an option, as in 0.3.0.

**Cause.** The record of where those callers moved is erased by any publication of the old tag, and by a publication of the
new tag whose space was not compared, but not by a rollback.

**Fix.** Two earlier attempts tracked events, and each missed some. The decision now depends on state alone. The index
records the version that the callers left and one in the space that they were moved to, until they return. `publish` of
an earlier version of that tag moves them back if it is in the first space and they are still in the second. Both are
compared in the store unless the records show it, and `--allow-space-change` waives the second condition.

A tester of this fix (a model) showed that the entry for an `unpublish` of 0.3.0 was derived again at each command, which
hid a later change of space. It is now derived once, and the enumeration also starts from such a record.

**Cost.** The two versions do not expire. The second is the served one unless a later publication was not compared.

**Tests.** `DefaultTagTest` checks every sequence of 4 of 27 commands against a model that knows the true spaces. It
replaces a test which required that an uncompared publication counts as a change of space.
`test_undo_returns_untagged_callers_after_another_command` and
`test_undo_needs_an_option_after_a_rollback_to_another_space` run the tester's cases.
