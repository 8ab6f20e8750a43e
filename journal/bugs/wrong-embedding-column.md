# Another list column was indexed as the embedding

**Found by** an independent tester of builds (a model) and an independent tester who followed up leads (a
model).

**Symptom.** `bbox` was published as the vectors when `embedding` was nested, text or bytes, or null in the
first JSON row.

**Cause.** The only flat list of numbers was selected without a look at the other columns.

**Fix.** Without `--embedding-column`, a file is refused if another column is named more like an embedding and
could encode one, or is named equally and contains a list. JSON Lines is checked in every row. Logs with
`embedding_model` or `has_vector` beside the vectors are still read.

**Limit.** Text or bytes under a name that suggests no embedding cannot be told from a title or an image.

**Test.** `JsonLinesReaderTest.RefusesToGuessTheEmbeddingField`, and
`test_unreadable_embedding_column_is_not_replaced_by_another_list` in `tests/test_input.py`.
