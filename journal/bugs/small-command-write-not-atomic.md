# A command-line write of a few thousand rows took several calls

**Found by** an independent test.

**Symptom.** 5,000 rows with one single-element list took six calls. An upsert whose last id was negative failed after it had
written 4,975 rows.

**Cause.** Each list counted as 256 strings of 254 bytes, and the command repeated only some of a node's checks.

**Fix.** A call ends at its real bytes. Before the first call, the command passes every call through `CreateAppendRequest`, as a
node does.

The controller's message limit also ignored that a list element grows from 8 to 10 bytes, so it refused 59 MiB of integer lists
as overload. The limit now covers that growth.

**Cost.** The command encodes each call twice.

**Test.** `WriteInputTest.EndsACallAtTheByteLimit`, and three tests of calls in `tests/test_write_input.py`.
