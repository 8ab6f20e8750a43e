# Carrying the outcome of a write through every layer

**Problem.** A write passes four layers that can each repeat it: the client, the node's log client, the leader and the store's client. Each
decided from the last status code whether the write had failed for certain. Independent tests found four ways in which a write that was reported
as refused took effect ([the bug](bugs/refused-write-takes-effect.md)).

| Option | Verdict |
| --- | --- |
| A flag beside the code in every transport, with the code unchanged | A plain gRPC or HTTP caller and a client of 0.5.0 read only the code, so `RESOURCE_EXHAUSTED` with a flag would still look definite. Rejected |
| Fence the old leader with an empty record before any refusal | It covers one of the four cases, and a full store could not refuse. Rejected |
| One rule for the code, and a flag where callers read errors | Adopted |

**Rule.** `rpc/outcome.h` names the four codes that leave an outcome unknown. A layer that has made an attempt without a definite result
turns any later error into one of them. The clients and HTTP also report `is_outcome_unknown`, because a client knows more than the code: an
`UNAVAILABLE` for a request that it never sent is definite.

**Deduplication before validation.** The node validates against the served version, which may have changed since the first attempt. Validating
on the leader would move the conversion of every row to one process, so the node instead sends a lookup for a call that it finds invalid. The
hash of 0.5.0 covers the converted values and so depends on the version. Replacing it would refuse a repetition across an upgrade, or one in
another encoding, so an entry has both hashes and either may match.

**Costs.** An invalid write to an index with writes needs the leader and one listing of the store, and without a leader it fails as a valid one
does. A full or read-only store now gives `UNKNOWN`, with the store's message, where the segment's creation was attempted. These options were
compared by reasoning; none changes the path of a successful write by more than one pass of XXH3 over its bytes.
