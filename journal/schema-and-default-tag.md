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

## The rules in detail

These are the rules of release 0.5.0.

A later build inherits `--metric`, `--k-range`, `--max-excluded-ids`, `--recall-target`, `--recall-quantile`, `--encoding`,
`--id-column`, `--embedding-column`, `--attribute-columns` and `--selective-attribute`, in Python and gRPC too. Pass
`""` to clear one of the last two. An id or embedding column is inherited only if the input has it.
Files, the options that describe one export, and the sizes of lists and shards
are not inherited.

A version's *schema* is what its callers depend on. A change that would give them other neighbors or errors needs
`--allow-schema-change`:

| Property | Refused change | When `build` refuses it |
| --- | --- | --- |
| Metric | Any | At once |
| Range of k | A narrower one | At once |
| Excluded ids, recall target and quantile | A lower value | At once |
| Attributes | A missing one | At once |
| Attribute types | Any | After one pass over the input |
| Ids | Between signed and unsigned, or from your own ids to row indices | After one pass over the input |
| Dimension | Any. In `build` and `publish` it is a change of space, and needs `--allow-space-change` instead | After one pass over the input |

Signed ids stay signed when an export happens to have no negative one. The comparison is repeated when the build
ends, and by `publish` and `set-default`. `build --no-publish` and `load` accept any schema, so a canary can try a new
one. A rollback restores the previous schema, and is not checked.

The first version of a tag needs `--allow-shrink` if it has over 5% fewer vectors than the newest served one. `set-default` does not compare
embedding spaces.
