# Upserts across models

An upsert has the vector of one model. Two tests showed what 0.5.0 did with the versions of another: a new tag
[lacked](bugs/new-tag-loses-upserts.md) 200 of 200 upserted rows, and two spaces of one tag [shared](bugs/spaces-share-upserts.md)
100 vectors in each direction. The options below were compared by reasoning, and only the chosen ones were built.

## Which versions an upsert reaches

| Option | Result |
| --- | --- |
| Refuse `--allow-space-change` on an index with writes | The first write may follow the change, and a rollback then mixes the models |
| Compare `space_version` | It differs between two first builds of one model, and after the served version has expired, so versions would lose upserts |
| **A `space_id` that is 0 until a build finds another space than its tag serves** | Stored logs and versions keep their meaning, and only evidence separates two versions |

The space is tested after the merge, where 700 old upserts among 1,000 rows make a new model look like the served one.
The export alone cannot be compared either, since the served rows may be newer or older than it. The test therefore uses
the exported rows that no upsert has replaced, and the build merges again if they are in another space. The first
attempt of that read the merged rows as the export, and kept all old vectors.

A model test found that both comparisons are silent with 40 rows. With `--allow-space-change` and fewer than 128 rows on
either side, a build therefore assumes another space.

A tag that is not served [continues the space of its latest version](bugs/reused-tag-serves-old-upserts.md), or begins a new one.

Two versions that no build has compared can have one id and different spaces. `publish` refuses that on an index with
writes, and `rollback` [counts their upserts](bugs/rollback-mixes-uncompared-spaces.md).

## Upserts during the build of an unserved tag

Their model is that of the build, which has not yet been compared with the stored version.

| Option | Result |
| --- | --- |
| Give them the stored space | [The stored version serves another model's vectors](bugs/stored-version-gets-upserts-of-build.md) |
| Refuse the stored version once the build finds another space | Misses a build that is cancelled or still running, which is when the old model is published again |
| Refuse them until the comparison | Stops the writer's stream for the first stages of every such build |
| Always begin a new space | A build of the same model loses the upserts between its export and its start |
| **A provisional space id, which the version joins to the stored one if they match** | Chosen. The manifest lists the joined ids, 8 bytes for each such build |

A tag with a loaded version keeps the stored space, because a canary must have every write.

## A space without a version

After a failed or cancelled first build, only the upserts show the model of a tag.

| Option for the next build | Result |
| --- | --- |
| Keep the space | [Serves the vectors of another model](bugs/abandoned-build-passes-upserts.md) |
| Always begin a new one | Every repeated build needs all upserts since its export again |
| Keep it for the same input path | A path is reused for the next export, of any model |
| Keep it if half of every prefix of the comparable upserts resembles the export | Inserts cannot be compared, so those of another model passed beside them |
| **Join it if each call resembles the export** | Chosen. A call has one model, so one unmoved row vouches for its inserts |

A call resembles the export if it has a row among about 1,024 sampled ones, and most such rows are nearest to their own id. On a large index, few
calls have one, and a repeated build then needs a new export. One suffices, since it has its own space from its start.

## Which rows a version lacks

The publication reads the log since the export. A writer sends the upserts of a row for two tags in either order, so
"the last upsert is not its own" would refuse every stream that writes the new tag first. Each id instead has a balance
for each served tag. An upsert for that tag lowers it, to no less than -1, and one for the version raises it. One
backfill thus repairs any number of missed upserts. A running stream always has unpaired rows at the head, so those get
3 s more.

The version's upserts from before another
tag's export raise no balance until that tag has an upsert ([the bugs](bugs/missing-upserts-miscounted.md)).

Paired ids take no memory. Beyond 4 million entries, the ids are divided by hash, and the first part with a missing row
gives an estimate.

## Between the check and the switch

Loading can take hours, and [the writes of that time were not counted](bugs/write-between-check-and-switch.md).

| Option | Result |
| --- | --- |
| Check again before the switch | The placement loop would read hours of log, and still needs a barrier |
| Let such a write cancel the publication | Puts an etcd commit in the write path, and one stray write discards the loading |
| **Refuse such a write from the edit that starts the switch** | Chosen. The version would refuse most of them anyway once it is served |

That edit holds the index's commit mutex while it reads the records since the check. It sets `TagRecord.write_guard`, so a later leader refuses them too.

## What it does not cover

- A surplus upsert for the new tag hides one later upsert for only the old tag.
- An upsert for only the old tag, or without an added attribute, is neither counted nor refused after the check. It has the same effect as after the switch.
- A [rollback](bugs/rollback-loses-upserts.md) counts only the upserts since the served version's export.
