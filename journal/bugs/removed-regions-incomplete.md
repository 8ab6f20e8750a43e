# Queries behind removed rows lost their check at a large k, and after new training

Found by an independent test of [the changed regions](../changed-regions.md).

**Symptom.** Behind 150 deleted rows, a compacted version had a recall of 0.81 at k = 100. Behind 400, the compaction trained new lists, and the recall was 0.75 at k = 10.

**Cause.** One group of removed rows forms several regions, and each was compared with k / 4 alone. New training also discarded the removed regions. I had assumed that new lists
would serve such queries, but their results stay dense and the gate still has too few of them.

**Fix.** The expected rows of all removed regions are summed, and the regions outlast new training.

**Cost.** Those queries keep their further batches until the next build from an export. Their reads count toward the limit of a compaction, so in a small index they can still cause one training.

**Test.** `test_a_group_of_removed_rows_counts_as_a_whole_and_outlasts_new_training`.
