# Python read a DataFrame as its column labels

**Found by** an independent tester of the clients (a model).

**Symptom.** `deny_ids` of a frame without a header succeeded, denied id 0 and left all listed ids served. `exclude_ids`
and `$nin` likewise excluded nothing. Bytes were read as one id each.

**Cause.** The conversions iterated over any object, and a DataFrame yields its labels.

**Fix.** One function reads every collection. An object with two axes is converted by NumPy if it has one column, and
refused otherwise; text and bytes are refused.

A tester of the clients (a model) later passed a frame with the index `id` and the column `report_count`, whose counts were denied.
A frame whose index is named more like an id than its column is now refused as a list of ids, and so is such a `Series` that is unnamed or of `value_counts`.
Any other `Series` is a selected column.

A frame indexed by `video_id` with the column `seller_id` still denied the sellers. Either name may be the item's, so it is refused too.
Beside an index of ids, a frame's column is read only if it is named `id`, `item_id` or `sku`, or like the index.
Another tester of the clients (a model) denied the counts of `frame["video"].value_counts()`. Values named `count` are now refused under any index,
and so is an unnamed `Series` with a named index, as from `groupby("video").size()`.

**Cost.** A frame of `video_id` that is indexed by `order_id` must be passed as `frame["video_id"]`. 0.3.0 raised `TypeError` for it too.

**Test.** `tests/test_python_arguments.py`.
