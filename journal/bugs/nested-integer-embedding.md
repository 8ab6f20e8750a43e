# `bbox` was indexed beside a nested list of int64

**Found by** a reviewer of the input fixes (a model).

**Symptom.** Bounding boxes were published as the vectors if the quantized embeddings were in a struct, as int64.

**Cause.** Only nested fractions and 8-bit integers counted as possible embeddings, since wider integers are often ids.

**Fix.** Nested integers of any width count if their first 256 lists are all at least as long as the flat list. Short
lists of 8-bit integers, such as colors, therefore no longer need `--embedding-column`, as in 0.3.0.

**Test.** `test_nested_integers_are_embeddings_unless_their_lists_are_shorter` in `tests/test_input_ambiguity.py`.
