# Recurring users made the gate overstate recall

Found by an independent tester of daily operation (a model).

**Symptom.** With a log of 2,000 users, each about 10 times with a change of 2%, the gate reported 0.905 and other
users got 0.82 to 0.86.

**Cause.** Training, fit and gate were separated by equal bytes. The lists were trained on near duplicates of every
calibration query, so calibration measured the recall of trained queries.

**Fix.** Each sampled query gets a histogram of its distances to the log. Its group ends at the largest distance, up
to 0.7 of the typical one, where 1.19 times that distance holds at most 1.5 times the queries. Independent queries of
intrinsic dimension d would grow by 1.19^d. Groups are held out whole from training and the shard design, and count
once in calibration. A version stores its trained queries, so that later calibrations omit their groups too.

Five pairs of those two factors, from 1.1 to 1.25 and 1.2 to 2, were compared in a NumPy prototype on `rec` and the
preset. With changes of up to 30%, each missed a row of the user for at most 7% of 150 queries, so the choice matters
little. A fixed radius was rejected untried: it removes the whole log where queries are dense.

Each row is one build of 150,000 rows, with 1,500 other users at k = 1,000. A read is one list.

| Data | Log | Gate | Others | Reads | 0.3.0: others | Reads |
| --- | --- | --- | --- | --- | --- | --- |
| `text` | 20,000 users once | 0.905 | 0.907 | 28.8 | 0.907 | 28.4 |
| `rec` | The same | 0.910 | 0.911 | 46.3 | 0.910 | 45.0 |
| `text` | 1,500 random walks of 20 steps of 5%, by time | 0.907 | 0.905 | 34.6 | 0.841 | 20.9 |
| `rec` | 20,000 users 3 times, up to 10% | 0.912 | 0.912 | 48.1 | 0.905 | 43.0 |
| `rec` | 2,000 users 10 times, 30% | 0.911 | 0.912 | 52.8 | | |
| `rec` | Recalibrated on their next log | 0.912 | 0.910 | 50.4 | | |
| `text` | 5,000 users by Zipf's law, 5% | 0.908 | 0.910 | 30.7 | | |
| `text` | 20 users 1,000 times, 2% | 0.905 | 0.901 | 32.2 | | |

**Cost.** 1 to 3% more reads with an ordinary log, whose chance groups are also held out. The `pin` task compares
the sample with the whole log, and a version stores one byte for each dimension of a trained query.

A tester of this fix found 0.83 to 0.86 with changes of 58 to 65%, since groups first ended at half the typical distance. Those
cases now get 0.900 and 0.905. The table predates that change.

**Wide groups.** With 500 users and changes of 85%, no gap separates the users' queries, and others got 0.881 where the gate reported 0.906.
A query has half the squared distance to its user's mean, so the gap is now also measured around a center that mean shift finds. Topics put 23% to 52% of
ordinary logs of 3,000 or more queries in such groups, against 65% to 100% for 120 or 500 users with changes of 70% to 100%. Holding them out one by one would
therefore cost every log much of its training. From 60%, the whole log trains nothing.

| `text`, another seed | Own users | Others |
| --- | --- | --- |
| 500 users, 85% | 0.907 | 0.907 |
| 100% | 0.906 | 0.905 |
| 125% | 0.908 | 0.901 |
| 160% | 0.907 | 0.900 |
| 100 users, 125% | 0.907 | 0.940 |

Beyond 100% the test fails, but the leak shrinks, or [the bounds of the sample](region-absent-from-log.md) detect the other users. No test can be complete:
a log of few users with large changes is also a log of independent queries about few topics. Such logs read 20% to 60% more lists without their training.

**Limits.** In the last row, 1.4% of the others were below 0.80: 20 users are no sample of the traffic, but look like
20 dense topics. A recalibration keeps a group with over 1% of the queries even if some were trained on, because drift
there could otherwise never be corrected. Lists of 0.3.0 have only hashes of their trained queries.

That shortfall no longer repeats on `tower`. With 60,000 rows and two logs of 20 users, none of 1,500 other users is below 0.80 at k = 100 or 1,000. Their mean
is 0.95 to 0.98, and they read 500 to 1,600 lists. `text` was not measured again.

**Tests.** `RecurringUserTest`, `test_users_outside_a_log_of_very_few_users_reach_the_target`, `test_users_outside_a_log_of_recurring_users_reach_the_target`.
