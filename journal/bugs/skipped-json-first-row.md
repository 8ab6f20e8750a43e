# A `.json` file of vectors was skipped for its first row

**Found by** an independent tester of the input fixes (a model).

**Symptom.** `search` omitted `a.json` beside `b.jsonl`, and shifted all later results, if its first row was null or of
another dimension. A build omitted its rows with only a warning.

**Cause.** Both opened a skipped file as input, which reads one row, and took any error for a sign of metadata.

**Fix.** One check serves both. It reads every row, also of a JSON array or after a byte order mark, and refuses the file if one has a list of the
input's dimension, or a list or null in the embedding column. `search` also warns of skipped files.

**Cost.** A skipped JSON file without vectors is read whole.

**Test.** `test_json_file_of_rows_is_not_skipped_for_its_first_row` in `tests/test_input_ambiguity.py`.
