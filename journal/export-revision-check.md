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
| For the last write of an id: present if the row has a value that it changed, otherwise missing if it has an earlier state | Used next. An update hid the lost insert before it, and a repeated value could be missing but never present |
| **For each field of a row, every revision at which it began or ceased to agree with the export** | Chosen. A row speaks for an earlier revision if more of its fields agreed then than at the stated one, and against it if fewer |

The fields are the existence, the vector and each attribute. Their first states come from a version with the rows of the served one,
the last served one, or for a new tag the newest served one. Floats are compared as float32, and a null of an upsert is ignored. A write after
the revision excludes only the fields that it sets.

| Decision | Outcome |
| --- | --- |
| Any one missing write | One row that the source has removed refuses the daily build |
| Most of the whole sample | Misses a revision that is only a few calls too high |
| Most of the sampled writes from some call on | Used at first, since too high a revision loses a suffix of the log. The last write alone is such a suffix, so a source that undoes a fraction p of the writes failed p of its builds |
| That, by an excess k of at least 2 with (missing / present)^k at most 0.001 among the writes before the suffix | Used next. This is the probability that a random walk with the source's own rate ever reaches k. It missed a single lost write |
| **The same from k = 1** | Chosen. If the source has undone no older write, any missing suffix refuses the version |

No rule is exact. An export from before the last write, and one whose source has undone that write, have the same rows, log and revision.
Such an export is refused, because the other choice loses an acknowledged write. With n earlier changes and independent undoing, only the last is undone in
fewer than 1 of n builds, at any rate.

| Compared ids | Outcome |
| --- | --- |
| Up to 32 of each of the last calls, and 512 in all | Used at first. Upserts without a change filled the sample, and the one changed row of a large call was not in it |
| Every id since the served export | By arithmetic, a day of 10 million written ids takes hours of lookups in S3 |
| All ids of the last writes: 1,024, 8,192 and then 65,536, until 256 rows are evidence | Used next. Ids with the same page share a read. 150,000 updates without an effect hid 100 lost deletes |
| **Those, and then a uniform sample of 65,536 older ids** | Chosen. It has every id up to 131,072. Among n older ids, it misses m lost ones with probability (1 - 65,536 / n)^m |

| Writes before the served export | Outcome |
| --- | --- |
| Ignored | Used at first. [An older file with the served revision](bugs/export-older-than-served.md) was published |
| Compared like later ones | A write that the source has undone refuses every build until the log is trimmed |
| **Compared if the later ones are too few, and only if the served version has them** | Chosen. An undone write refuses at most one export |

## Where

| Option | Outcome |
| --- | --- |
| In the scan stage | Fails early, but needs a new blob in every scan task, and accepting the export takes another build |
| **At the publication, through the id index** | Chosen. Usually up to 2,048 lookups in the store, and 410,000 at most. The log is read from the base revision of an earlier version, at most 1 GiB before the revision, up to the start of the build. `publish --allow-stale-export` accepts the stored version |

## Limits

No exact check exists. Let the log have the inserts of the rows a, b and c at the revisions 1 to 3, and let a build state the revision 3.

- In one history the source removes a, the export is read, and then c is inserted. The revision is too high, and c is lost.
- In the other the source removes a and c after all three inserts, and then the export is read. The export is correct.

Both have the same log, the same stored versions and an export with only b. Any check therefore either misses the first or refuses the second, and refusing it means refusing every
export of a source that removes a row without a `delete`. Only the source can tell them apart, by reading the revision before its export.

A write beyond the last 131,072 ids is decidable, but only matters if fewer than 256 of the last 65,536 written rows have changed. Comparing every id in rounds of 65,536 would read the
last 1 GiB of the log twice in each round. By arithmetic, that is 32 rounds and 4 million lookups at 128 dimensions, in every daily publication of a writer that repeats unchanged rows. It was not built.

The check misses lost updates and replacements whose earlier values no stored version has, lost writes that are a minority of every suffix or
no more than the source usually undoes, those outside the sample or before the last 1 GiB, and trimmed ones. It compares nothing if the log or the served manifest is damaged, because a build
from an export is the repair. A source that resets a written value to its earlier one each day needs the option each day,
and one that undoes only its last writes needs it on that day.
