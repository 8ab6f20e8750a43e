# The list cache answered one query from two versions

Found by an independent test (a model).

**Symptom.** After queries of a compacted standby, 16 of 20 answers of the served version changed by up to 6 of 1,000 ids, at the same version and revision.

**Cause.** The list cache and the group cache took `list_set_id` for the identity of a list's bytes. That id hashes a hand-written choice of a build's
inputs. A compaction's lists also depend on the probe model of its base, so two compactions of the same rows had one id and different lists.

**Fix.** The caches use a shard id, which hashes the checksums of all stored lists. Adding the probe model to `list_set_id` would have missed the versions that
are already stored, and the next omitted input. A resharded version no longer shares cache entries with its predecessor; a recalibrated one still does.

**Test.** `tests/test_list_cache.py`.
