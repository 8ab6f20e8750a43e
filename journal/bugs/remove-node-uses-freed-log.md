# `remove-node` wrote to freed memory

**Found by** ThreadSanitizer in the cluster tests, run by a developer (a model).

**Symptom.** A use after free in the controller, when a stopped node was removed while another member was down. The request id
was not stored, so a retry of the successful command failed once the node had rejoined.

**Cause.** `ExecuteOnce` held a reference to the cluster record's request log while the edit assigned a new record.

**Fix.** It takes the record, and gets the log after the edit, for every command.

**Test.** `test_retry_of_a_forced_removal_does_not_remove_the_node_that_has_rejoined`.
