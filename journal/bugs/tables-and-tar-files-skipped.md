# Rows in tables and tar files were omitted with a warning

**Found by** independent testers of input files (models).

**How it showed.** Beside `a.parquet`, the rows of `b.csv`, `b.tar.gz` or JSON with one field for each component were not published.

**Cause.** Such files were not opened, since metrics, labels and source code have the same extensions.

**Fix.** `HasUnselectedRows` scans them for vectors of the input's dimension, and searches the input for a sample of those. The source
of a conversion and an extracted archive are therefore still skipped; [declared-input.md](../declared-input.md) has the rules that replaced this.
No dependency reads tar, so its decompressed bytes are searched as one stream, for text and for the signatures of `.npy` and Parquet.

With two real datasets of dimension 64, 24 of 26 layouts from pandas and NumPy were refused if they had other rows, and 25 were skipped if
they were copies. Of 22 side files, most of them with 64 columns or rows, 21 were skipped.

A tester of the fix (a model) had complete inputs refused: beside a random sample of over a million rows, a rounded or unquantized copy,
and a tar file with a table of tags. A file is now refused only after a search of the whole input, with a wider tolerance.

**Cost.** A text matrix of the input's dimension, such as centroids, queries or a covariance, is refused, as it is in JSON. So is a copy under
another name that has further rows or another order of components. One thread reads a copy whole.

**Replaced.** Since 66d08485, a build [reads every file or refuses it by name](../declared-input.md). Until then, these were skipped with the warning:

- a table or tar file in zip, xz or 7z, for which Arrow has no codec; refusing by name would refuse `labels.csv.zip`;
- `.fbin` and `.fvecs`, which have no signature, and compressed files inside a tar file;
- up to 16 rows without an `id`, or as JSON Lines or `.npy` in a tar file, which look like statistics, and components with unrelated names, which look like metrics;
- a text file beside an input of over 2^28 components plus 64 times its rows, since each file's search is bounded;
- a table whose first or last component is always a whole number, which looks like an id or a label;
- a table whose rows have nearly the directions of the input's, as with a large common offset, which looks like a rounded copy;
- Parquet in a tar file, unless it has the input's embedding column;
- a table with the stem of an input file, since a conversion may filter or transform the rows.

**Tests.** They were deleted with the search.
