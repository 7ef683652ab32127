# A short burst of tasks is lent unevenly

**Open.** It costs only time.

**Found** when [handovers](../handing-over-a-shard.md) changed the timing of `TasksTest.onlyTheTasksThatCouldNotBeginAreLeftAfterTheStallOfABorrower`, which judges one schedule.

**How it shows.** Fourteen tasks of 122 ms become ready at once on one of three simulated nodes. They should be done 0.6 s later, and the test allows 0.81 s. It now takes 1.01 s. These are the times in milliseconds of the seeds 1 to 12.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before handovers | 653 | 1,003 | 724 | 952 | 800 | 1,254 | 1,467 | 940 | 969 | 1,200 | 1,140 | 1,479 |
| with them | 1,011 | 1,003 | 715 | 950 | 801 | 1,262 | 1,473 | 940 | 967 | 1,200 | 1,140 | 1,458 |

So nine of the twelve were over the limit before, and the test's seed was the luckiest. With tasks of half the length, ten of twelve were. That case still passes with its seed, since the coordinator now seals a shard as soon as its successor is ready.

**Cause.** In seed 1 the lender's estimate of its own spare cores was 0.80, where a report after the move had refreshed it to 0.93. So it gave a second loan to a busy node, a moment before an idle one answered, and a loan comes back only whole.
The lender also takes these tasks for 78 ms each, and tolerates being 0.2 s behind. Part of the spread is probably the simulator's, whose nodes of several cores share one clock, but nodes of one core were no quicker.

**Tried,** as the mean of 24 seeds, which is 1,011 ms without either.

| change | mean | seed 1 |
| --- | --- | --- |
| A busy node's answer waits for the next tick, so that idle ones are served first. | 1,041 | 765 |
| A loan is rounded to the nearest number of tasks, and not up. | 1,007 | 1,282 |

The first would have made the test pass, and gains nothing, so neither was kept.

**A second look,** at every loan of two seeds, found two more causes. A simulated node offers room for up to three cores, and computes as fast as one. And with one core each, where the twelve seeds took 0.97 to 1.37 s, the stalled node still held five to seven
old tasks when it resumed. The lender does not time a loan out, and went on lending it newer ones. A remedy would have to take a late loan back, and return results one at a time.

**Test.** `TasksTest.thatHoldsForLongerTasksToo` has the same limits, and is expected to fail.
