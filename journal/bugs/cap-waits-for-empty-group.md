# A capped search looked for the rows of a group that has none

**Found by** an independent test. After one update gave an absent id a new country, every search with a cap on the country ranked
250,000 rows and was refused.

**Cause.** A search stopped at the number of groups times the cap, and that number is only an upper bound. A null, a gap in a range of
integers, a filter that omits a group, or a new value with fewer rows than the cap all made it wait for rows that do not exist.

**Fix.** The search [continues with a filter](../request-plan.md#groups-that-are-rare-or-empty) that omits the full groups. An exact count of the
groups would not have sufficed, because one distant row with a new value still needs all nearer rows to be ranked.

**Cost.** Such a search takes a further batch of reads for each round, and is not audited.

**Test.** `test_group_caps.py`.

**A regression.** An independent test found that 58% of the capped searches among near duplicates, without precise lists, were refused at a real recall of 0.92. Each round was
judged alone, although it may supply only two rows of the answer. A round below the target now discards the rounds, and one search decides as before.
`test_one_round_below_the_target_does_not_refuse_the_search` shows it. That search can reach the limit of 250,000 ranked rows, which refused 1 of 200 in a later test; this is open.

That search can exceed the 250,000 rows, and an independent test found 1 of 200 requests refused so despite `allow_below_target`. Such a request now keeps its rounds, and is
flagged if one of them is below the target. The same test checks that.
