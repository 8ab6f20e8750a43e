# Residual codes

## Problem

A `sift` query at k=1,000 may read 190 lists and 2.4 MB, so a list is 12 KiB, and about 224 entries
leave 3 bits per dimension. The [offline prototype](offline-prototype.md) (one global PCA, scalar codes, averaged copies)
needed 20% more lists at 3 bits than with raw vectors, 208 against 173, and 3.5 bits to get within 9%.
The code had to gain half a bit per dimension.

## Method

Lists of up to 224 entries with 8 copies came from the project's clustering and spill code, on all of
`sift` (10.8M), all of `text` (2.2M) and 1M generated inner-product vectors. A separate program
encoded the lists that test queries read, and measured two things.

- **Lists**: the fixed probe count for mean recall 0.90, on one shard, over 250 (`sift`) or 400 queries.
- **Precision**: -log2 of the RMS error of the estimates for entries of rank 300 to 3,000, relative to
  the distance between those ranks, over 100 to 200 queries. One bit of precision costs about 1.05
  bits per dimension, and near 3 bits, 0.1 bit is worth about 1.5% of the lists.

Unless noted, each gain comes from switching off one part at 3 bits per dimension. Some were measured
on the first layout (`2aad368`), which was 0.02 bits more precise; see `scan-kernel.md`.

## Result

| Bits | `sift` k=1,000 | k=3,000 | `text` k=1,000 | k=3,000 | Inner product k=1,000 | k=3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Raw | 162.9 | 288.5 | 60.8 | 120.6 | 102.8 | 209.8 |
| 2 | 287.5 | 400.4 | not reached | not reached | 119.8 | 241.1 |
| 2.5 | 195.6 | 324.7 | 83.4 | 143.4 | 110.2 | 222.9 |
| 3 | 176.8 | 303.0 | 69.3 | 129.7 | 105.6 | 214.8 |
| 3.5 | 169.4 | 294.6 | 64.9 | 124.9 | | |
| 4 | | | 63.0 | 122.6 | 103.5 | 210.6 |

At 3 bits `sift` needs 8.5% more lists than raw vectors, which the prototype reached at 3.5 bits; 2.5
bits match its 20%. With 12 KiB lists that is 2.17 MB and 3.72 MB. These figures have no calibration
margin and no sharding.

## Each part's own gain

| Part | `sift` | `text` |
| --- | --- | --- |
| Averaging copies, against the first copy's estimate | 189.7 to 177.4 lists | 79.1 to 69.3 lists |
| Bits allocated per list, against equal widths, with one transform | 0.62 bits | |
| 64 local transforms, against one | 0.23 bits; 183.2 to 177.4 lists | 0.16 bits; 73.4 to 69.3 lists |
| Reference point = mean of all entries, against the mean of 28 | 0.03 bits | |
| 2 factor bytes, against 3 | -0.01 bits for 1.9% fewer bytes | 0.00 bits for 3.4% fewer bytes |
| Isotropic share of 0.25 to 0.5 in the allocation's query model, against 0.1 | 0.02 bits | 0.01 bits |
| Axes fitted to unit-length residuals | 0.01 bits | 0.02 bits |

For inner product, modeling the query as half isotropic and half like the entries gains 0.10 bits over
a purely isotropic query.

### Trellis-coded quantization

Signal-to-noise ratio in dB on a Gaussian source; 6 dB is one bit. Chains have 32 steps and a fixed
initial state unless noted.

| Quantizer | 1 bit | 2 bits | 3 bits | 4 bits |
| --- | --- | --- | --- | --- |
| Uniform scalar | 4.40 | 9.25 | 14.26 | 19.36 |
| Lloyd-Max scalar | 4.40 | 9.30 | 14.61 | 20.22 |
| 8 states, uniform levels | 4.90 | 10.10 | 15.11 | 20.22 |
| 4 states, trained levels | 4.90 | 10.36 | 15.95 | 21.77 |
| 8 states, trained levels | 4.90 | 10.39 | 15.98 | 21.80 |
| 32 states, trained levels | 4.90 | 10.34 | 15.92 | 21.75 |
| 8 states, 16 steps | 4.66 | 10.11 | 15.70 | 21.51 |
| 8 states, 256 steps | 5.14 | 10.66 | 16.24 | 22.09 |

The guess was that 8 or more states would be needed. The scan kernel multiplies four dimensions at a
time, so a vector has four short chains, and the fixed initial state costs more than further states
gain. The format therefore has 4 states and makes the chain cyclic, which removes the fixed state. The
cyclic chain's own gain was not measured separately. Against uniform scalar codes, the trellis with
trained levels gains at least 0.28 bits at 3 bits per dimension.

### Local transforms

A model of ideal quantizers on 300 neighborhoods predicted 0.4 bits for 64 transforms. Real lists gain
0.2, since per-list allocation already recovers part of it. On `sift`, 16, 32 and 64 transforms give
0.18, 0.21 and 0.23 bits from a sample of 160,000 rows; 128 and 256 give 0.27 and 0.28 from 1M rows.

A transform per partition was the first idea. A fixed set in the codec was chosen because any node can
then scan any list, and memory does not grow with the index: 2 MB at 128 dimensions. Mixing axes in
groups of 1, 4, 8 or 16 changes precision by less than 0.03 bits; groups of 4 were best on `sift`.

### Precision above 4 bits

A table lookup instruction holds 16 levels, so wider quads use further layers that encode the previous
error. That error has heavy tails, and a bit per dimension buys only about 0.85 bits of precision:

| Bits | 2 | 3 | 4 | 5 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `sift` | 3.31 | 4.35 | 5.31 | 6.26 | 7.11 | 8.66 | 10.00 | 10.48 |
| `text` | 2.81 | 3.81 | 4.65 | 5.53 | 6.38 | 7.91 | 9.39 | 10.63 |

The layers' scales come from coordinate descent on `text`. Above 8 bits the optimum clipped values in
the unit tests' data, so those scales are 5-20% wider.

## The best of several scales

An entry's factors undo the scale at which its direction was quantized, so the encoder may try several and keep the code with the
smallest error. That changes neither the format nor the scan. Cells are the bits of precision that this gains at 3.5 / 4.5 bits per
dimension, for the ten nearest rows of 3,000 logged queries, in 220 k-means lists of 44,000 rows.

| Scales | `tower` | `rec` | `text` | µs per entry |
| --- | --- | --- | --- | --- |
| One | 0 | 0 | 0 | 1.3 |
| 4 from 0.9 to 1.12 | 0.09 / 0.11 | 0.10 / 0.16 | 0.11 / 0.14 | 3.2 |
| **6 from 0.88 to 1.22** | 0.12 / 0.15 | 0.13 / 0.19 | 0.12 / 0.19 | 2.6, on a less busy core |
| 8 from 0.9 to 1.1 | 0.09 / 0.14 | 0.11 / 0.17 | 0.14 / 0.18 | 4.5 |
| 8 from 0.8 to 1.3 | 0.12 / 0.17 | 0.15 / 0.20 | 0.14 / 0.21 | 5.4 |
| 16 from 0.8 to 1.25 | 0.14 / 0.19 | 0.16 / 0.23 | 0.16 / 0.24 | 10 |

In one build each, the gate's lists at k = 1,000 / 3,000 went from 90.2 / 164.1 to 87.2 / 160.0 on `rec`, and from 179.3 / 325.6
to 175.6 / 319.9 on `tower` 10M. The hope was that codes would lose a 32-bit word, an eighth of an entry. Neither did: the
[exclusions](exclusions.md#precision) need a pilot miss rate of 0.0405, and at 3.5 bits that of `rec` fell only from 0.049 to 0.045. `tower`
misses 4 bits by about 2% of its rate. Above 256 dimensions the search is off, since by calculation it gains under 0.07 bits.

**The search is not in the product.** The commit "index: encode each entry at the best of six scales" has it, and the next one removes it.
With it, `test_quantile_holds_with_many_tied_distances` got 5 answers that the node judged to be below the target, instead of none. The likely cause, which was
not isolated, is that the pilot chooses fewer bits while `ResidualErrorModel` still assumes the error of one scale. That model would need a flag in the codec, since
stored lists lack the gain. `test_version_with_precise_lists_is_refused_once_the_drives_are_full` also failed, as its six indexes then fit.

Two factor bytes instead of three lose 0.04 to 0.07 bits at 4.5 bits per dimension, which is about what the byte is worth.

## What did not pay

| Idea | Outcome |
| --- | --- |
| Weighting copies by inverse error variance | `text`: 69.3 to 69.2 lists. The copies' variances are too similar. |
| Shrinking the code's term by 1% or 3% | `text`: 69.2 and 69.8 lists, against 69.3 unbiased |
| 15-bit query weights for every list | 0.05 bits on `sift`, for a second product per field. Only lists with a quad above 6 bits use them, 17% on `sift`. |
| Elias-Fano ids | Not built. By calculation it saves 5 of an entry's 424 bits, and selection would lose constant-time access to ids. |
| int8 reference point | Not built. It saves 1% of a list, and fails for tight clusters far from their transform's center. |

## Outliers

One entry 10,000 times longer than the others moved its list's mean so far that 197 of 200 estimates
erred by more than 10%. The reference point is now a trimmed mean, and all are within 10%, with
unchanged precision on the three datasets. Under inner product, such an entry still coarsens the
radial coefficient of its lists, which has a linear scale.

## Transforms fitted to the queries

Under the inner product, rows may take any invertible transform if the query takes its inverse transpose. The guess was
that whitening the queries would put the error where no query looks. This was modelled with ideal quantizers on 1,600
pairs of a query and a real list that it needs. Cells are bits of precision, relative to the present codes.

| Transform | `rec` | Preset, 10M |
| --- | --- | --- |
| Regions of directions instead of vectors | 0.00 | -0.01 |
| Regions of the rows that queries need | -0.01 | -0.07 |
| Whitened by the covariance of all queries | -0.03 | -0.21 |
| By that of the region's queries | -0.11 | -0.21 |
| Half as much | +0.02 | -0.02 |
| Orthogonal, with an isotropic share of 0.3 instead of 1 in the allocation | 0.00 | +0.06 |
| The same, and the radial coefficient cancels the error for the list's mean query | +0.08 | +0.11 |

Each list's own allocation of bits probably has that gain already. The last row is worth under one byte of an entry's 29
or 37, and needs queries in the pack stage, so none was built.
