# `deny` reads a column beside a pandas index that starts at 0

**Found by** an independent tester of the clients (a model).

**How it showed.** With the ids 0, 1 and 2 in the index, `deny` exited with 0 and denied the values of `price`.

**Cause.** `SelectIdColumn` takes such an index for row numbers, and accepts the only column under any name.

**Fix.** Open. None was tried.

**Tests.** None.
