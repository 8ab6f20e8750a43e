# The generated benchmark data

Scale runs need hundreds of millions of vectors, and their cost per query depends on the data's
intrinsic dimension. Independent Gaussian components would be far harder than any real embedding, and
tight clusters far easier. The preset had to need at least as many lists as `text` at equal size.

A topic is a Gaussian cloud in a few directions from a shared pool, and a query mixes two topics with
a common offset. At 2,151,010 rows, with a target of 0.90 and SOAR spilling:

| Data | Lists at k = 1,000 | k = 3,000 |
| --- | --- | --- |
| `text` | 65 | 101 |
| 24 directions, second topic's weight 0.5, offset 0.3 | 108 | 203 |
| **20 directions, weight 0.35, offset 0.25** | 95 | 185 |

The second is frozen by `generator_test.cc`. I left it above `text` because routing for the inner
product was still to be improved. Learned spilling then used up that margin at k = 1,000: both need 50
lists, and at k = 3,000 the preset needs 117 against 91.

A row is drawn from a stream seeded by its index, with sums of four uniform values in place of normal
ones. That gives about 1 million 64-d rows per second and core.
