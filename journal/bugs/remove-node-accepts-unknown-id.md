# `remove-node` accepted an unknown id

**Found by.** An independent tester of open leads (a model).

**Symptom.** A mistyped id printed "Removed node".

**Cause.** The command did not check that the node exists.

**Fix.** It returns `NOT_FOUND` unless a record names the node or the request id is a repetition.

**Cost.** Removing a node twice needs one `--request-id`.

**Tests.** `test_removal_of_an_unknown_node_fails`.
