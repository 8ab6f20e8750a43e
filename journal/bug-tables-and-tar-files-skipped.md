# Rows in tables and tar files were omitted with a warning

**Found by** independent testers of input files (models).

**How it showed.** Beside `a.parquet`, the rows of `b.csv`, `b.tar.gz` or JSON with one field for each component were not published.

**Cause.** Such files were not opened, since metrics, labels and source code have the same extensions.

**Fix.** `HasUnselectedRows` scans them for vectors of the input's dimension, and searches the input for a sample of those. The source
of a conversion and an extracted archive are therefore still skipped; [input.md](../docs/input.md#tables-and-tar-files-beside-the-input) has the rules.
No dependency reads tar, so its decompressed bytes are searched as one stream, for text and for the signatures of `.npy` and Parquet.

With two real datasets of dimension 64, 24 of 26 layouts from pandas and NumPy were refused if they had other rows, and 25 were skipped if
they were copies. Of 22 side files, most of them with 64 columns or rows, 21 were skipped.

**Cost.** A text matrix of the input's dimension, such as centroids, queries or a covariance, is refused, as it is in JSON. So is a copy under
another name that has further rows or another order of components. One thread reads a copy whole.

**What remains.** These are still skipped with the warning:

- a table or tar file in zip, xz or 7z, for which Arrow has no codec; refusing by name would refuse `labels.csv.zip`;
- `.fbin` and `.fvecs`, which have no signature, and compressed files inside a tar file;
- up to 16 rows without an `id`, which look like statistics, and components with unrelated names, which look like metrics;
- a table with the stem of an input file, since a conversion may filter or transform the rows.

**Tests.** `tests/test_skipped_files.py`; `tests/test_known_issues_input.py` shows the first open case.
