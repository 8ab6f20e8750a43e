# The limit of 128 MiB of incomplete requests applies to each token

**Found by** a developer (a model) who compared the manual with the promises.

**Symptom.** Callers with different tokens can together hold up to 384 MiB. 0.3.0 promised 128 MiB in all.

**Cause.** Each role has its own budget, so that the query token cannot block replication or takedowns.

**Open.** No fix was tried. One budget, of which a caller must leave one request's size to each role that it lacks, should keep
both properties, and would limit the query token to about 96 MiB.

**Test.** `test_incomplete_requests_of_all_tokens_share_one_limit`, expected to fail.
