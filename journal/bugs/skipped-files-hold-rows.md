# Skipped files held rows

**Found by** an independent tester of input files (a model), and by reading the input checks (models).

**How it showed.** A truncated `b.jsonl` beside its complete archive published 700 of 800 rows, with only a "skipped" warning. So did:

- `a.parquet.gz` or `a.gz` with other rows than `a.parquet`, and extensionless gzip beside plain parts;
- JSON beside other input that was UTF-16, nested, column-oriented, concatenated, truncated or over 4 MiB in one array, that had
  vectors as text or base64, or whose lines ended with a bare carriage return.

**Cause.** The existence of a decompressed file counted as proof that it was complete, and JSON was searched only for the layouts
that the reader supports.

**Fix.** A file whose name allows rows is skipped only if its content shows that it has none of its own:

| File | Evidence |
| --- | --- |
| gzip, zlib, bzip2, Brotli, LZ4, Zstandard | It decompresses to a prefix of the file beside it, or to metadata |
| zip, xz | The sizes and CRCs in its index match the extracted files, except for members such as `LICENSE`. Arrow has no codec for them |
| Other compressed files, and extensionless ones with the signature of a compression or data format | None, so they are refused |
| JSON and extensionless text | A lexical scan, which depends on neither layout nor encoding, finds no vector in the embedding field, and only a few others of fractions, with distinct names or those of statistics |

The embedding field's name alone does not count, since `{"embedding": "word2vec"}` is a common configuration.

An independent tester of the fix (a model) found archives with a version in their name unchecked, and eight ordinary side files
refused, such as a zip extracted into another directory. The tests now have them.

**Replaced.** Since 66d08485, a build [reads every file or refuses it by name](../declared-input.md).
The search had still missed nested integers in another field, and [tables and tar files](tables-and-tar-files-skipped.md).

A compressed member of a zip file was at first matched with its decompressed copy by name. Another tester (a model) showed that one
`data.jsonl` then covered the members of all directories. Its CRC says nothing about the copy, so such an archive is now refused.

**Cost.** `pin` decompresses each copy and reads its original once more, and reads skipped JSON twice. An outdated archive, a
`.7z` or `.snappy` copy and a JSON matrix of the input's dimension, such as centroids, are now refused.

**Tests.** They were deleted with the search.
