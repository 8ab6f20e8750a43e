# A build did not repair a damaged write log

**Found by** independent tests of writes and of operations (models).

**How it showed.** After the documented build, every write failed with `DATA_LOSS` until the object was trimmed. With the
newest object damaged, the build failed too. `status` showed nothing.

**Cause.** A new leader required every segment that holds request ids, and a build required the newest header.

**Fix.** The request ids are read around lost segments. A build takes the recorded head, and the leader continues the log
once every served version has the lost writes. `status` warns of a log that refuses writes.

**Cost.** The request ids of a lost segment are forgotten, so a retry of those calls is applied again.

**Tests.** `test_build_of_a_current_export_loses_no_write`.
