# Garbage stayed in the store

**Found by.** An independent tester of open leads and a review of the code (models).

**Symptom.** One missing manifest stopped the collection of all indexes. The objects of builds that etcd had
lost, and the denylists of an index dropped in a store outage, stayed for good.

**Cause.** An unreadable manifest was taken to refer to any prefix. Only etcd knew a running build's prefix,
and only the command deleted denylists.

**Fix.** Such a manifest protects its own build and the earlier ones of its index. The index's build log names
each prefix, and the collector deletes the denylists of dropped indexes.

**Cost.** One listing for each dropped index in each collection.

**Tests.** The last three tests of `tests/test_build_requests.py`.
