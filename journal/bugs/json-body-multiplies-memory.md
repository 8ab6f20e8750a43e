# HTTP requests took ten times their size before they were refused

Found by an independent test (a model).

**Symptom.** Eight searches of 16 MiB, each with 8 million one-digit `exclude_ids`, raised a node's peak RSS by 1.3 GiB. Four updates of 64 MiB took it to 4.8 GiB.

**Cause.** Counts were checked after the whole document, the message and its serialization existed, on each of four threads.

**Fix.** A count of separators bounds the number of values before parsing. Beyond the limit of the method, a streaming parser counts exactly and names the largest
field, so commas in strings refuse nothing. Large bodies share one budget of values, and wait for it. Bodies up to 512 KiB skip both steps, and larger ones take one more pass.

**Tests.** `JsonBudgetTest`, and `test_body_with_too_many_values_is_refused_by_the_name_of_its_field` in `tests/test_http.py`.
