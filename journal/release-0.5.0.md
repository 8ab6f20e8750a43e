# Checking the upgrade to 0.5.0

The query plan, the leases and the format all changed, and a node of 0.4.0 knows nothing of writes. These runs used the
released programs of 0.4.0 as real processes.

## A rolling upgrade under load

0.4.0 built 40,000 generated rows under `ip`, with one shard for each node, two replicas and 800 denied ids. The Python clients
of both releases sent plain, filtered and paged queries with a timeout of 5 s, and compared each answer with exact search.
Meanwhile the controllers, the workers and each node were upgraded. A `rebuild`, upserts and a rollback to format 4 followed.

| Commit | Nodes | Queries | Failed, or with a wrong or missing row |
| --- | --- | --- | --- |
| 343bfdf5 | 5 | 42,811 | 0 |
| 4ce9e5e8 | 3 | 28,766 | 0 |

On 5 nodes, the lowest mean recall of any kind of query in any stage was 0.91, for a target of 0.9.

That order hid one wrong answer, which needs a node that is down during the upgrade. See
[the guard of the denylist](incremental-denials.md#a-hole-in-the-first-step), which now covers writes.

## Programs and files of 0.4.0

The commands of its README run unchanged, and so does its tutorial with either Python client. Of 105 variants of a CSV id list,
a text id list and a JSON Lines input, such as other delimiters, encodings and line ends, both releases accept the same ones.

## The frozen cluster of format 5

Its first draft refused every command: the nodes had stopped after the controller, so the catalog named processes that
might still run. They now stop first. The test also passes with another boot id, and with the wall clock 35 days later, which matters
because the log's retention depends on it.
