# Denials during a store hang blocked `rollback`

**Found by.** An independent tester of the catalog (a model).

**Symptom.** After 70 s of four denials a second, `rollback` and `status` failed with `Server Threadpool
Exhausted`.

**Cause.** Each attempt kept one of the 256 server threads while it waited for the store.

**Fix.** Each method that uses the store has a limit on its running calls, 176 in total, and further calls get
`UNAVAILABLE`, which clients retry. `drop` and `unpublish` wait for the store for at most 5 s.

**Cost.** At most 64 denials, 64 publications and 16 build starts run at a time.

**Tests.** `test_denials_in_a_hung_store_block_no_other_command`.
