# Two tiers for a default build

**Problem.** A default build promises k = 1 behind 10,000 excluded ids. No code ranks that, so it stored raw vectors, and every query paid:
7 to 17 times the bytes of a build with `--k-range 1000:3000 --max-excluded-ids 1000`.

**Design.** The codes are sized for the largest decade of k, from at most k = 1,000, behind k removed rows. The precise lists are always raw, and have calibrated counts.
Calibration decides which requests the codes can answer. The others read the precise lists.
