# Python read a DataFrame as its column labels

**Found by** an independent tester of the clients (a model).

**Symptom.** `deny_ids` of a frame without a header succeeded, denied id 0 and left all listed ids served. `exclude_ids`
and `$nin` likewise excluded nothing. Bytes were read as one id each.

**Cause.** The conversions iterated over any object, and a DataFrame yields its labels.

**Fix.** One function reads every collection. An object with two axes is converted by NumPy if it has one column, and
refused otherwise; text and bytes are refused.

A tester of the clients (a model) later passed a frame with the index `id` and the column `report_count`, whose counts were denied.
A frame whose index is named more like an id than its column is now refused as a list of ids, and so is such a `Series` that is unnamed or of `value_counts`.
Any other `Series` is a selected column. With names such as `video_id` and `seller_id` for both, the column is read, as the manual states.

**Cost.** None.

**Test.** `tests/test_python_arguments.py`.
