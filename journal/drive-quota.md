# One drive quota for each index

## Problem

Four limits sized a version: a quarter of the drives, half of the free space, the free space of unequal nodes, and a
[fair share for precise lists alone](bugs/precise-lists-block-publication.md). The same input gave other lists while a canary was
loaded. No operator could reserve space for an index, or keep one from taking it.

## Decision

The controller gives a build one number, which depends on the drives' capacity and on the sizes of the other indexes. By
default it is the max-min fair share of the space for two versions of each tag and one publication, at most a quarter of the
drives. Another tag counts with at least its latest size, so a new index fits at once, and with at most twice that, so a small
one leaves the rest. `set-quota` replaces the default.

| Option | Result |
| --- | --- |
| Equal shares | Not built: 300 small indexes would leave a large one 1/301 of the drives |
| Default quotas that sum to a third of the drives | Not built: with drives one third full of indexes that are never rebuilt, a new index would get no space for precise lists or an id index |
| **Shares with one publication at a time** | The daily builds of three to five indexes on small drives all publish, as before. So do the two cases with two replicas that the former rule refused |
| An option of `build` instead of a command | Not built: a version that exceeds it could be published only by another build |

`precise_list_space.cc`, the second limit in the build and the test of whether precise lists block a version are deleted.
The new code is about as long, because it includes the explicit quota.

**Kept:** standby versions still give up replicas. The first index takes its share before a second one exists, and shrinks only
with its next build, so no quota can replace that step.

**Cost.** The former limit never fell below the size of eight copies without precise lists. A share can, so on nearly full drives
a build omits them earlier, and the queries that need them are refused.

## The rules in detail

These are the rules of release 0.5.0.

A build sizes its version, with all replicas, for the index's *quota*. By default that is a fair share of the drives: they must
hold two versions of every model tag and one more of the largest, small indexes leave the rest to large ones, and no version
gets over a quarter.

If a version does not fit, as after indexes were added, standby and rolled-back versions of any index give up replicas: first
those beyond `controller.replicas`, then all but two. They regain them when there is space.

A build that would exceed its fair share of that space has fewer copies and then fewer bits, until it is no larger than with 8 copies and no precise lists.
After an index is added, the others give up that space with their next two builds.
