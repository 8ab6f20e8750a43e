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
mount points instead, and refuses only below one that is gone. That cannot cover the first start.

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
