# JSON Lines was refused for an unused field, and accepted an infinite attribute

**Found by** an independent tester (a model), as leads seen once.

**Symptom.** A 128-bit hash, `1e999` or half of a surrogate pair in any field refused the file. `Infinity` in
an attribute became null, although Parquet refuses it.

**Cause.** simdjson refuses these values. The second attempt rewrote only `NaN` and `Infinity`, both as null.

**Fix.** The second attempt also rewrites those values, and keeps infinity distinct from null. Valid lines are
still parsed once.

**Test.** `JsonLinesReaderTest.IgnoresLargeNumbersAndUnpairedSurrogatesInUnusedFields`,
`RefusesAnInfiniteAttribute`.
