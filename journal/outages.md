# Outages with an outside cause

Four faults of a library, a server or a drive that stopped more than they had to. All figures are
from one shared machine with 32 cores.

## Connections exhaust gRPC's memory quota

With 1,600 to 1,850 TLS clients on a node, every gRPC call failed, and nothing was logged. gRPC
charges about 70 KiB for each connection to the quota of 128 MiB, which exists because gRPC
[buffers a whole request](transport.md) before it checks its size.

| Option | Result |
| --- | --- |
| A fixed quota for the connection limit | Not built: 5 GiB on a node, all of which one oversized request could take |
| Count connections in an accept loop of our own | Not built: gRPC takes over the socket and does not report when it closes |
| Resize the quota by the number of open files, every 200 ms | Works, but an idle process with 10,000 connections used 11.5% of a core |
| The same, with an interval that grows with the count | Adopted; 5.5 to 6.5% of a core |

10,000 channels that connect and call at once then all got their answer, three times in a row, on a
node and on a controller. Each process had 940 MiB resident.

A first test opened 3,000 TLS connections that sent only the HTTP/2 preface. It passed without the
fix, so the test uses real channels that make a call.

## A paused etcd leader ends the controller's term

The first guess was that keepalives hang: followers forward them to the paused leader, and two
request timeouts of 3 s exceed the TTL of 5 s. A test that paused the leader and then killed it
passed without any fix. In trials that resumed it, every lost term was lost at the resumption: the
old leader of etcd 3.4.16 finds its leases expired, and revokes them through the new one.

| Design | Terms lost during the pause | At the resumption |
| --- | --- | --- |
| One key with a lease | 0 of 9 | 3 of 9 |
| The same, with keepalives that time out after 1 s | 0 of 27 | 1 of 27 |
| A key for the term without a lease, a liveness key with one, and a grace period | 0 of 18 | 0 of 18; one revoked lease was replaced |

The last is adopted. The lease of 3 s and the grace period of 2 s add up to the earlier TTL, so a
failover takes no longer. The shorter lease needs the shorter keepalive timeout. The test revokes the
leases itself, because the race is rare.

Renewing the term by writes, without any lease, was not built: an etcd that is full or has a slow disk
would then end the term. A node whose lease is revoked registers again, as before.

## A drive whose reads never return

Two mechanisms cancelled each other. The stall detector saw the old read and sent all scans to other
replicas, without end. The drive monitor compares a drive with the others, and none had any reads.

A read or write that is in flight for 2 s is now reported, and four consecutive samples take the drive
out of service. Such a read stalls the node only while a query waits for that drive, so the node
serves again once its data has moved. A loader thread that is inside a blocking write to that drive
still waits for the kernel to fail it.
