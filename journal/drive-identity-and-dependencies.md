# Drive identity, readiness and outside systems

## Identifying a drive

A layout named a drive by its index in `node.drives`, so a reboot that renamed the devices cost a whole download.

| Option | Outcome |
| --- | --- |
| A label page on each drive | Not built. It takes space that lists of earlier releases occupy, and an upgrade would write to the drives |
| Serial numbers or file system ids | Not built. They differ between files and devices, and outlive the contents |
| Checksums of up to four pages of each drive, in each layout | Chosen. The drives' format is unchanged, and a blank, dead or removed drive is the same case: no page matches |

The stripes of a drive that is not found get new space, and a repair now copies only the damaged lists of a batch.
It used to copy the whole batch, which spans all drives.

Refusing every missing file would need an operator whenever a cloud machine returns with blank local drives. The node records
mount points instead, and refuses only below one that is gone. The first start [needs other evidence](bugs/unmounted-drive-at-first-start.md).

## Readiness

Requiring every assigned shard at all times would make all nodes unready when `controller.replicas` rises. The condition on
the shards therefore has to hold once for each process.

## A node that cannot save the catalog

It renewed its lease and never reported a change as applied, so each command waited 5.5 s. Making it silent would refuse its
queries, and all queries when every state disk fills. It now reports the version that it serves. The leader accepts only a
report that it requested after the write quorum was complete: an earlier one could come from a process whose successor has
since got a lease with the old disk.

## etcd and S3

The controller no longer changes what it does not own. Compaction affects every user of an etcd, and deleting object versions
would defeat the purpose of versioning, so `status` reports both. `Content-MD5` is added before signing, because the SDK's own
checksums need the aws-chunked encoding. Its CPU cost in a build has not been measured. Status 500 is not retried for 100 s as
503 is, since one bad object would then hold a node's only loader thread; it just no longer counts against a task.

## The rules in detail

These are the rules of release 0.5.0.

| Event | Response |
| --- | --- |
| A list fails its checksum | Another replica serves it, and the node rewrites it from the store |
| A read takes over 5 ms | Scans go to another replica for up to 512 ms |
| 8 lists of one shard have failed | The node verifies the whole shard, and is meanwhile that shard's last resort |
| A drive has 8 I/O errors or wrong read-backs of written data in a minute, leaves a read or write unanswered for 3 s, or for 2 s (about 4 s with few reads) takes over 5 ms per read and 8 times as long as the others | The node downloads that drive's lists onto the other drives, and is meanwhile the last resort for its shards. If they do not fit, replicas move to other nodes |

A failed drive receives new data again after 30 minutes or a restart. At most a third of a node's drives
are taken out of service.

A starting node recognizes its drives by their contents, so their names and order may change. A drive that is dead or absent
stays out of service until the next restart, and the others take its lists. A missing file is created, unless a file system
that held it is no longer mounted. Mount the drives before a node's first start, for example with `RequiresMountsFor=`.

A restarted node downloads the manifest and the router, and reads each shard's centroids and a 64 MiB sample
of its lists from the drives. If they are intact, it serves the shard and verifies the other lists in the
background. Otherwise it first verifies every list, and downloads what is missing or damaged.
Starting needs etcd, the object store, and
the leading controller or half of the nodes.

A node's gRPC health is `SERVING` once it has loaded its shards of the served versions, for as long as it can answer queries.
A shard that is assigned to it later does not interrupt that.

A drive that is larger than the median receives new lists only up to that size. Adding drives never lowers that limit, which
`node.state_directory` records.
