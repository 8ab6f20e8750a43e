# Detecting an export that is older than its revision

## Problem

A build applies only the writes after `--as-of-revision`. A job that reads the revision after its export, instead of before,
therefore loses every write in between, without an error. An export may also differ from a write for good reasons: its source
changes prices and embeddings by itself, and removes rows without a `delete`. The options were compared by reading, not timed.

## What counts as evidence

| Option | Outcome |
| --- | --- |
| Any difference from a written value | Refuses every export with newer prices or embeddings |
| Only a deleted id that is present, or an upserted one that is absent | Misses an index that has only updates |
| Those, or a value that the id had before the write; anything else is present | Used at first. One unchanged attribute outweighed a new vector, and unchanged upserts outvoted lost deletes |
| **Present if the row has a value that the write changed; otherwise missing if it has an earlier state; otherwise not counted** | Chosen. Earlier states come from the log, the served version and its predecessor, which for a new tag are those of the newest served one. Floats are compared as float32, and a null of an upsert is ignored |

| Decision | Outcome |
| --- | --- |
| Any one missing write | One row that the source has removed refuses the daily build |
| Most of the whole sample | Misses a revision that is only a few calls too high |
| Most of the sampled writes from some call on | Used at first, since too high a revision loses a suffix of the log. The last write alone is such a suffix, so a source that undoes a fraction p of the writes failed p of its builds |
| **That, by an excess k of at least 2 with (missing / present)^k at most 0.001 among the writes before the suffix** | Chosen. This is the probability that a random walk with the source's own rate ever reaches k |

The sample has up to 32 ids of each of the last calls, and 512 in all. It omits ids that were written again after the revision, and
writes that the served export already had.

## Where

| Option | Outcome |
| --- | --- |
| In the scan stage | Fails early, but needs a new blob in every scan task, and accepting the export takes another build |
| **At the publication, through the id index** | Chosen. Up to 1,536 lookups in the store. The log is read from at most 256 segments or about 128 MiB before the revision, up to the start of the build. `publish --allow-stale-export` accepts the stored version |

## Limits

The check is a guard, not a proof. It misses lost updates and replacements whose earlier values two compactions have removed, and
lost writes that are a minority of every suffix, and a single lost write. It compares nothing if no tag is served, or if the log or the served version is damaged, because a build
from an export is the repair. A source that resets a written value to its earlier one each day needs the option each day,
and one that undoes a whole last call needs it on that day.
