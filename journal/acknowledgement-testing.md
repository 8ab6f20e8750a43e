# Testing acknowledged commands from outside

## Problem

The history checker passed release 0.2.0, although a node that was cut off from etcd ignored acknowledged
denials. It required only that one client's epochs increase, and assumed one operator whose commands all
ended. The checks below were written from the invariants, before the protocol that keeps them.

## The order of commands

| Option | Verdict |
| --- | --- |
| A later answer has at least the acknowledged epoch | Kept, but not enough: a restore skips 1,000 epochs, and a publication that runs twice has a higher epoch too |
| Each answer has the version of some command that no later one replaced | A rollback with an unknown outcome names no version, so it would excuse every later answer |
| Search for a linearization, with the first and last answer of each epoch as reads | Chosen. All checks of a history with 48,000 requests take 1.1 s |

The first search merged all answers of an epoch into one read. It reported a correct history, because
publishing the served version is acknowledged with an epoch that clients have already seen.

With concurrent denials, the denylist is no longer a prefix of one sequence. Making each denial repeat all
earlier ids would restore that, and hide a lost update. The checker instead lists the sets of denials that
each answer may reflect, and the reference index answers only those combinations.

## Store outages for single processes

A symlink to a directory store has no effect, since a process resolves it once. Three tests passed on 0.2.0
for that reason. Each process now reaches MinIO through its own proxy, which stalls requests. Likewise, a
node with a small `node.drive_size_mb` did not block a publication in 0.2.0; only `ENOSPC` did.

## Results

On 0.2.0, the `catalog` schedule has 452 answers behind an acknowledged epoch, and `network` has 73, of
which 12 have a denied id. No history of the new protocol had a wrong answer. These defects of its drafts
were found and fixed:

| Schedule | Result |
| --- | --- |
| Store requests hang, and the only controller loses its term | No new term, so `rollback` failed after 30 s |
| One of three nodes cannot reach the store | The switch to a loaded version took 30.5 s |
| A version is published while a node is cut off from etcd | The node passed its health check and failed the query |
| The store is down after a rollback | Publishing the rolled-back version hung, comparing embedding spaces |
| A cancelled publication is repeated after another one of that version | It reported success |

Seconds until a command succeeds, with default settings, 1 of 3 or 2 of 5 nodes failing just before each
command, and one run for each size on a machine with twice as many runnable threads as cores:

| The minority is | `deny` | `rollback` | `publish` of a loaded version |
| --- | --- | --- | --- |
| Killed or paused | 5.3-5.4 | 5.2-5.4 | 5.3-5.4 |
| Paused, and the store is down | | 5.2-5.3 | 5.5-5.6 |
| Cut off from etcd or from the store | 2.3-2.5 | 0.2-0.5 | 0.2-0.6 |
