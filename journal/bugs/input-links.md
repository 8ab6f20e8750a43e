# Links repeated rows, or selected another file

**Found by** an independent tester of builds (a model).

**Symptom.** A link `latest` beside its target indexed every row twice. `--ids current/../ids.npy` read the
file beside the link, not the one beside its target, so all 2,000 ids were wrong.

**Cause.** Paths were compared and normalized as text.

**Fix.** Files are compared by canonical path, or by inode if they have hard links; so is the id file. The CLI
and the Python client resolve `..` through the filesystem.

**Test.** `test_file_reached_twice_through_a_link_is_refused` and
`test_parent_of_a_link_is_that_of_its_target` in `tests/test_input.py`.
