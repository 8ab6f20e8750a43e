# HTTP refused large floats as JavaScript and Go print them

**Found by** a review of the [assumptions about outside systems](assumptions-about-outside-systems.md).

**How it showed.** A write or filter with `1234567890123456800` for a float attribute was refused. From 2^64, the whole body counted as invalid JSON.

**Cause.** Those languages print a float from 2^53 to 1e21 as its shortest digits and zeros. The parser saw an integer that no float equals.

**Fix.** Such a literal is that float if every loaded version with the attribute has it as a float. An integer with other digits, such as
2^53 + 1, is still refused, and an integer attribute keeps the exact value.

**Literals of 20 digits.** An independent test found that positive floats from 2^64 to 1e20 were still invalid JSON: simdjson reports a
number error for them, not a big integer. A body that fails to parse is now parsed again with `e0` after each such literal. Valid bodies are parsed once.

**Rejected.** The same rule in `ConvertKey` needs no schema, but would silently round the 64-bit integers of gRPC, Python and Parquet.

**Limits.** A value for `--filter` of the command line still needs an exponent, and so may one for an attribute that only a running build has.

**Cost.** One lookup in the node's view for each such column or filter value.

**Tests.** `test_http_takes_a_large_float_as_javascript_prints_it`, `test_http_keeps_an_integer_that_has_the_digits_of_a_float`,
`test_http_keeps_other_literals_beside_a_float_of_20_digits`.
