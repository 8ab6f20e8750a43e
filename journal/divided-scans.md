# Dividing large scans

## Problem

On 20 reference nodes, 10 million `tower` rows miss the service level at half of their saturation rate; see
[where-the-time-goes.md](where-the-time-goes.md). The index has six shards on disjoint groups of three or four nodes. A query's largest
scan has 264 lists at the median, 1,380 at the 99th percentile and up to 2,540, and a lone scan takes 7 µs for each list.
