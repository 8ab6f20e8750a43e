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

A tag that is not served [continues the space of its latest build](bugs/reused-tag-serves-old-upserts.md), or begins a new one.

Two versions that no build has compared can have one id and different spaces. `publish` refuses that on an index with
writes.

## A space without a version

After a failed or cancelled first build, only the upserts show the model of a tag.

| Option for the next build | Result |
| --- | --- |
| Keep the space | [Serves the vectors of another model](bugs/abandoned-build-passes-upserts.md) |
| Always begin a new one | Every repeated build needs all upserts since its export again |
| Keep it for the same input path | A path is reused for the next export, of any model |
| **Keep it if it has no upserts, or if they resemble the export** | Chosen. A moved row proves no other model, but an unmoved one is evidence of the same |

An upsert resembles the export if the nearest of about 1,024 sampled rows has its id. At least half of every prefix of the compared upserts must, so that
a writer that changed its model is detected. Inserts cannot be compared.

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

## What it does not cover

- A surplus upsert for the new tag hides one later upsert for only the old tag.
- Upserts between the check and the switch are not counted, nor are those while both tags are served.
- A [rollback](bugs/rollback-loses-upserts.md) counts only the upserts since the served version's export.
- Upserts during the build of an unpublished tag with versions have the stored space, even if the build finds another one. The stored version then
  has them. A fix needs a provisional space that the build later joins to the stored one, and so two space ids in a manifest.
