# Detecting a change of embedding space

## Problem

A retrained model with the same ids and tag went live, and callers with the old user vectors got 0.001 of
their candidates. A query sample of the previous model passed the gate. Under `ip`, a gate on base vectors
reported 0.925 where users got 0.604. Nothing related a build to the served version or to its queries.

The figures below are from a NumPy prototype, with one sample of 1,024 rows and queries for each case.
Another space is simulated by a random rotation; no model was retrained.

## Comparing two versions

A version stores the rows whose id hash is below a threshold, so samples of inputs of different sizes are
nested. The training samples use the hash modulo the row count, and share nothing once that count changes.

*Displacement* is the median squared distance between an id's two vectors, over that to the other ids' vectors.
*Kept* is the share of an old query's nearest 1% of 4,096 rows that the new vectors still give it.

| New vectors | Displacement | Kept | Correlation of pairwise cosines | Nearest neighbors in the other sample |
| --- | --- | --- | --- | --- |
| Preset, drift 0.1 | 0.00 | 0.95 | 1.00 | 0.51 |
| Preset, drift 0.5 | 0.06 | 0.78 | 0.90 | 0.38 |
| Preset, drift 1 | 0.18 | 0.59 | 0.70 | 0.20 |
| `text` plus noise of equal norm | 0.29 | 0.50 | 0.61 | |
| Preset, drift 2 | 0.42 | 0.35 | 0.41 | 0.10 |
| Preset, another seed | 0.99 | 0.01 | 0.00 | 0.08 |
| Preset, `sift` or `text`, rotated | 1.03-1.08 | | 1 | 0.00-0.01 |
| `rec`, rotated | 1.06 | | 1 | 0.06 |
| Isotropic Gaussian, rotated | 1.13 | | 1 | 0.51 |
| Other rows of the same set | | | 0.00 ± 0.02 | 0.46-0.54 |

The limit is 0.3, where half of the candidates are lost. Row indices needed more: a reordered export moves
every id. The distribution test alone accepts that, but misses a rotation of isotropic rows. The correlation
tells whether the rows are the same items, so it decides which test applies. No test can detect a rotation of isotropic
rows with new ids, since that export has exactly the distribution of a new catalog of the served model.
`test_new_model_with_the_same_distribution_and_new_ids_is_refused` is an expected failure.

Rejected: a space id that each build inherits, compared in the catalog. It needs no read of the store, but
two builds that start before anything is served get different ids. `space_version` remains only to reset
the live sample. Publication compares the samples, and its catalog edit checks that the served version is
still the compared one. At first that made the switch to a loaded version wait for the store. Now the
previous version is exempt, and a canary is compared when it is loaded.

Formats 1 and 2 have no sample, and their inputs are usually overwritten. Reading all lists for one costs
as much as loading the version, so the build searches the version for 64 new rows instead. That cannot tell
new ids from moved ones, and so can refuse one build too many after an upgrade. On format 2 versions of 30,000
rows of `rec` and `text`, it found 0 and 2 rotated rows against a limit of 8, and accepted 10% churn.

## Comparing queries with rows

The first guess was that a query's best cosine with the rows beats that of a randomly rotated query. It
would have refused exactly the right queries of a matrix factorization, which point where items vary least.
The z-score of the best cosine handles those and fails elsewhere, so either may show a relation.

Shares of queries that beat their rotation. *Factorized* users are means of 20 similar items times the inverse
second-moment matrix, for Gaussian items whose i-th standard deviation is i^-a.

| Set | Right queries: cosine | z-score | Against 10 rotations of the rows: cosine | z-score |
| --- | --- | --- | --- | --- |
| Preset | 1.00 | 0.77 | 0.45-0.54 | 0.48-0.52 |
| Preset, hardness 1 | 0.99 | 0.42 | 0.42-0.54 | 0.47-0.54 |
| Preset, 16 dimensions | 0.85 | 0.26 | 0.46-0.60 | 0.43-0.56 |
| `text` | 1.00 | 0.90 | 0.47-0.54 | 0.47-0.53 |
| `rec` | 0.97 | 0.95 | 0.43-0.54 | 0.45-0.51 |
| `sift` | 1.00 | 0.41 | 0.26-0.84 | 0.39-0.66 |
| Factorized, a = 0.6 | 0.43 | 0.70 | 0.45-0.51 | 0.46-0.51 |
| Factorized, a = 1 | 0.00 | 0.90 | 0.47-0.53 | 0.47-0.54 |

The limit is 0.62. It misses spaces that share a mean or a spectrum: `sift` with permuted components scores
1.00, and the preset with another seed 0.90. There, 1.00 and 0.92 of the old queries match the served sample
better than the new one, which is the second test. It applies only to the build that changes the space, and
only if the served version has a sample.

## `ip` without queries

The items say nothing about the users of a two-tower model, so no margin on base vectors keeps the target.
The build is refused. Item-to-item search passes its input as the queries.

## Untagged requests

Refusing them once a second tag exists made the recommended way to retrain an outage. Sending them to the
newest tag gives wrong answers silently. They stay with the tag that they reached.

## The rules in detail

These are the rules of release 0.5.0.

Each version stores about 1,000 of its rows, chosen by the hashes of their ids. Two such samples are in
different spaces if:

| Case | Evidence |
| --- | --- |
| Any | The dimensions differ |
| They share 16 ids | The median id has moved by over 0.3 of the squared distance between unrelated rows. A query then keeps less than about half of its neighbors |
| Ids are row indices | The same, if the rows have kept their similarities to each other and so are the same items |
| Otherwise, from 128 rows | Hardly any row has its nearest neighbor in the other sample |

Each version is compared with its predecessor, so a warm-started model may drift a little every day.

A version of format 1 or 2 has no sample, and is instead searched for 64 rows of the new one. If both have
explicit ids and share few of them, that also counts as a change. Two such versions of one dimension cannot be
compared: they count as one space only if they have the same tag.

### Queries of another space

A recall that was calibrated on another model's queries says nothing about real ones.

- The nodes' live sample is used only in the space of the version that answered it, and only while its tag
  serves that space.
- `--queries` are refused if they match the items no better than randomly rotated queries do, or if they
  clearly match the items of the previous space better. A version keeps the sample of the last other space that
  it or its predecessors succeeded, under any tag. `--allow-unrelated-queries` overrides
  that. Isotropic queries or items pass, because a rotation does not change their recall.
