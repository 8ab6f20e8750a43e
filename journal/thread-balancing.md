# Balancing queries over serving threads

## Problem

A connection belongs to one serving thread, and a query ran where it arrived. With 16 threads and
memory-backed drives, a closed loop kept 11 to 14.6 cores busy and reached 0.65 to 0.76 of 16 times the
one-thread rate. The client rotates over its connections, so the slowest thread collects the queue: its
p99.9 was 205 ms against a mean of 19 ms. And a client with one thread could use only one core of a node.

## Options

| Option | Assessment |
| --- | --- |
| The client picks its least loaded connection | Not built. It needs a connection for each serving thread, 96 for each server, and does nothing for gRPC |
| One queue for all threads, or work stealing | Not built. Every query would cross threads or take a lock, also on a balanced node |
| The receiving thread hands the query to a less busy one | Chosen |

Each thread publishes one counter, its unfinished queries. The receiver compares up to four siblings, and
hands a query over only if one has fewer than half as many. So a busy thread always uses an idle sibling
that it sees, and equally loaded threads rarely exchange anything. The answer returns through the
receiver, which owns the socket. Requests from other nodes stay on their connection's thread, because
each reply carries that thread's load.

## Result

One connection to a node with five threads kept 4.93 cores busy, where it was limited to one.

The drives' statistics are behind one mutex for each drive, which was the first suspect for the rest. With
five threads, locking and unlocking took 4 µs of 1,061 per query, so it was left alone.
