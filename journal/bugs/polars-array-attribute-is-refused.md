# Python refused a Polars `Array` column as an attribute

**Found by** an independent test of the clients.

**How it showed.** `upsert` refused a column of fixed-size lists, although it accepts the same values as a Polars `List`.

**Cause.** NumPy converts such a column to a matrix, whose elements then counted as rows.

**Fix.** The column is read as lists. A binary column is still refused, like `bytes` in any other container.

**Tests.** `test_polars_column_of_fixed_size_lists_is_a_list_attribute`, with a stand-in for the series. Polars 2.2.0 was checked once.
