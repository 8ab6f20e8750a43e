# The limit of 128 MiB of incomplete requests applies to each token

**Found by** a developer (a model) who compared the manual with the promises.

**Symptom.** Callers with different tokens can together hold up to 384 MiB. 0.3.0 promised 128 MiB in all.

**Cause.** Each role has its own budget, so that the query token cannot block replication or takedowns.

**Fix.** All tokens share 128 MiB, beyond which each role may still have one request of 16 MiB. Writes of up to 64 MiB keep a limit of
their own, 512 MiB, since eight concurrent ones would otherwise fail.

**Cost.** The worst case is 160 MiB beside the writes, instead of 384 MiB. While one token holds the shared part, each other has 16 MiB.

**Test.** `test_incomplete_requests_of_all_tokens_share_one_limit`.
