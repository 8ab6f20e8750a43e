# A drive that was slow and always hot stayed in service

**Found by** reading, during the work on [failure detection](../failure-detection.md).

**Cause.** A drive with over 1.5 times the median drive's reads was exempt from the test for slow drives, because its
queue could explain any latency.

**Fix.** The exemption needs that explanation to be possible. A healthy drive is busy with a read for at most the median
drive's latency. If its completed reads would then occupy it for under half of the time, its limit is 8 times the median latency, or
twice its ratio of reads if that is more. The bound is conservative, so a saturated healthy drive is always exempt.

**Remaining.** A slow drive that still completes that many reads, 1,000 a second at a median of 0.5 ms, looks like a saturated
one. The stall detector lowers its traffic if the shard has another replica. The rule was tested on synthetic statistics, not on real SSDs.

**Tests.** The three cases of `DriveMonitorTest` with `AHotDrive...Reads` in their names.
