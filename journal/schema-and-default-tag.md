# The schema of a version, and the default tag

## Problem

A daily job that omitted `--attribute-columns` or `--k-range`, or passed another `--metric`, published its version.
Callers then got errors, or neighbors under another metric. The only guards were the row count and the embedding
space. Python made it worse: `start_build` always sent its own defaults, so the controller could not tell an omitted
option from a chosen one, and had a special case that guessed.

Separately, the tag of untagged requests was inferred from the history of `unpublish` commands and from statistical
comparisons of embedding spaces: 258 lines in `default_tag`, four record fields, and a migration with five call sites.
A record of 0.3.0 does not say whether the last version was rolled back, so the inference sent untagged callers to
a withdrawn model. No further rule can repair that, because the record lacks the fact.

## Schema: options

| Option | Result |
| --- | --- |
| Refuse every difference | A wider k range or a new attribute harms no caller. Jobs would carry the override permanently |
| Only inherit omitted options | Misses changes of the data: attribute types, id signedness, a lost id file |
| A schema that the index declares once | A new command and a second source of truth, and each model tag needs its own |
| Inherit, and refuse what breaks a request that works today | Chosen |

`CheckSchemaCompatibility` is the only comparison. It skips what is not known yet, so the same function runs when
the build is requested, after the scan, and when the pointer moves. The last is the guarantee; the first two save
a build. From format 5 the schema is in the catalog record, so publishing a standby version still needs no store.

Sizes of lists and shards are not inherited. Their default is "chosen by the build", no caller depends on them, and
each would need a way to be reset. Signedness depends on the data, so an export without negative ids would have been
refused every time; it keeps the served type instead.

## Default tag: options

| Option | Result |
| --- | --- |
| Keep the inference, and refuse only the ambiguous record | Keeps all of the code, and `unpublish` still depends on the store |
| No default: always pass a tag once there are two | Adding a second tag would break every existing caller |
| A stored pointer | Chosen. A change of model takes one more command |

With a pointer to a named tag, a build without a tag would have published a version that no request can reach. It
therefore builds the default tag.

A node of format 4 still applies its own rule, so `set-default`, and `unpublish` of the default tag beside another,
wait until all nodes are upgraded. Records are migrated where they are parsed, on nodes as well, because a new node
may run under an old controller.
