# Denials evicted the request id of an `allow`

**Found by.** An independent tester of the catalog (a model).

**Symptom.** After 1,000 denials, a repeated `allow` lifted a later denial.

**Cause.** The request log was kept by message type, which `deny` and `allow` share, as do `publish`, `load`
and `unload`, and `drain` with and without `--cancel`.

**Fix.** One log for each command.

**Cost.** Up to 16 KB for each further log.

**Tests.** `RequestLogTest.CommandsWithOneRequestTypeDoNotEvictEachOther`.
