# An oversized search in Python looked like overload

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A request over 16 MiB raised `RESOURCE_EXHAUSTED`, which callers may retry.

**Cause.** The client checked only the size of `exclude_ids`.

**Fix.** It checks the serialized request, and raises `InvalidArgumentError`. A later tester (a model) suspected the same
bug in the C++ client, which now has that check too.

An independent tester of the clients (a model) found two gaps. `search --front-end grpc` had no check, and a request just below the
limit exceeded it once an attempt had set `timeout_us`. Both now use `ValidateRequestSize`, which reserves space for such fields.

**Cost.** The C++ client computes the size of each request once more; the time was not measured.

**Test.** `test_oversized_search_is_an_invalid_argument`, `test_oversized_search_is_invalid_on_both_front_ends`, and the two
`MessageLimit` cases of `ClientTest`.
