# The reach of spot checks

## The problem
By default, a node that errs once in a million operations should fail a run of 30 s in 19 trials of 20. [The first trials](a-second-opinion.md#what-was-seen) had no spot check catch it in 7 runs.

## The arithmetic
These are estimates for the main job on three nodes of one core. An operation is what the injected fault reaches: an addition or a product of longs or doubles.

The run has 90 core-seconds, of which 3% are 2.7. Starting a process takes 0.8. But the budget of the clock binds first, since the replays share a core with shards:
2% of 30 s is 0.6 s, or **0.2 s for each node**. Three flips must be expected in what is compared, for a chance of 95%.

| where the node errs | its operations for each assessment | repeated in a millisecond of the budget | flips in 0.2 s |
| --- | --- | --- | --- |
| everywhere, with 1,000 samples | 11,000 | about a million, in tasks | 50, if tasks get a quarter |
| everywhere, with 4 samples | 70 | 4,000 for a region or a book, and 12,000 for a policy | 1 to 2 |
| only outside kernels, with 1,000 samples | 30 | the same | 1 to 2 |

What is compared loses little. A flip in a hash or a trail nearly always shows, and a sum of 1,000 samples rounds away about 10 of a double's 52 bits.

So the trials were at fault in two ways. The five of the first kind ran on a machine so overloaded that one run took 30 s to begin: with three cores to itself, the same build was caught by its second check.
The two of the third kind erred in one of 400 million operations, since the agent can't reach a kernel. But a scalar unit can fail alone, and a program can be all requests, so all three kinds stay in `bench/checking/trials`.
In the last two the checks are at fault: recording a request costs about as much as serving it, and in a node's first 30 s far more.

## What was changed
Each check's costs were logged by class. The tasks took 12 to 52 ms of a check, and each other class 1 to 20. A sample often held one or two stretches, since copying the first object used up its class's half millisecond.

| option | by itself | verdict |
| --- | --- | --- |
| Pass over a class that has had its share of the CPU budget | It passed over next to nothing, since the other budget binds. | Replaced by the next. |
| While either budget is short, give a node's dearest classes one sample in four | In `SpotChecksTest`, a class that costs a tenth of another has over 20% of the budget, and had 9%. | Kept. |
| Let a class record for 24 ms divided by the nodes, and at least 0.5; and let 0.4 s of the clock be saved up, not 0.2 | Not measured alone. The second lets a run of 30 s spend 0.6 s, where it spent 0.48. From 48 nodes on, the first changes nothing. | Kept. |
| Spend the whole 3%, whatever the clock loses | By estimate, 5 flips. But one core would lose 2 s of the 30, and the run would wait for it. | Not built. |

Too few trials were run before these changes to show that they raise the share of runs that are caught. **They are not enough for the last two kinds.** With moves switched off, spot checks caught
the second kind in 1 run of 4, and the other three saved wrong results after about 22 s. By default it is mostly a move that catches those, since its replay repeats seconds of a shard, and a new run moves many.

A process used to start on any voter, which below 100 nodes may have a hub on its only core. Now any node may check: never one that is kept for a hub, and one with shards only after 5 s. Of the others, those without hubs come first.
`SpotChecksTest` shows the choice. Its gain on machines of one core was not measured. Where all have shards, a start still takes a quarter of one node's core for 3 s. Nothing at a run's end waits for a check.

## What was caught
`bench/checking/trials`, on three cores of a busy AMD EPYC with AVX-512. Seconds count from the run's acceptance. The five miscompilations run in a build without their workarounds, in objects and
in tasks by turns. 

| fault | trials | failed in time | by a spot check | least, median and most seconds |
| --- | --- | --- | --- | --- |
| `every-operation` | 20 | 20 | 6 | 7, 10, 15 |
| the same, with no moves | 20 | 20 | 20 | 13, 15, 18 |
| `rotate` | 20 | 20 | 20 | 10, 11, 13 |
| `product` | 20 | 20 | 20 | 10, 11, 12 |
| `range` | 20 | 20 | 20 | 10, 11, 13 |
| `wrap` | 20 | 20 | 20 | 10, 11, 12 |
| `merge` | 20 | 20 | 20 | 11, 12, 13 |
| `outside-kernels` | 20 | **17** | 0 | 7, 16, 29 |
| `few-samples` | 20 | **18** | 0 | 4, 11, 27 |

So the last two miss the 19 of 20. Three twelfths of an audit of `evening` took 2,441 core-seconds, which puts the earlier sample's 152 at 1.6% of the whole. The other parts were not run.

With the first option above, `outside-kernels` was missed in one trial of two.

A single wrong bit in a book's yearly loss was tried once each way, on `small`. By default the run still saved 21 wrong results of 22, with exit code 0, and `verify` named the book. With `--confirm` it saved none, and named
the right machine. But the first object that it named was the group, which the books report to; why was not looked into.

## What the defaults cost
`bench/checking/costs`, before the changes above, three times in turn on a quiet AMD EPYC of 32 cores without AVX-512, with 8 nodes. Each cell has seconds, and then core-seconds. All the ways saved the same bytes.

| | unchecked | spot checks | no C2 | `--confirm` |
| --- | --- | --- | --- | --- |
| `medium`, 500 samples | 15.1, 13.4, 11.5; 320, 273, 254 | 12.1, 11.9, 12.1; 266, 265, 258 | 30.0, 31.1, 29.5; 819, 859, 798 | cut off |
| `scenarios` | 8.3, 8.2, 7.2; 58, 64, 50 | 7.9, 8.4, 7.2; 63, 62, 50 | 11.2, 7.4; 64, 55 | cut off |
| `tree` | 3.4, 3.2, 3.2; 43, 41, 41 | 3.2, 3.2, 3.2; 41, 41, 42 | 3.2; 45 | cut off |

The limit of 75 s on each pair of ways was too short. It cut off every confirmed run in its first job, and three of the nine jobs without C2. "No C2" is `IDEM_C2=off`, so the engine lacks it too.

So `--confirm` was timed apart, after the changes, as the whole of `idem run --nodes 1` on one core, three times in turn. `small` with 3,000 samples took 17.0, 16.2 and 15.6 core-seconds unchecked, and 54.6, 58.3 and over 67
confirmed; the last was stopped at 70 s. `tree` below 3,000,000 took 10.9, 10.5 and 11.7, against 27.5, 25.6 and 27.0.

The cost of spot checks is lost in the runs' spread, which is too wide to prove 3%; that bound rests on their own accounts. Doing without C2 is nearly free where divisions or memory set the pace, but triples
the main job's CPU time. So spot checks stay the default.

## A machine that checks itself

`SpotCheckTest` demanded that the faulty machine be caught by another, and failed with seed 3 once schedules had changed. The test was wrong, and had passed by luck.
A trace of the orders showed that the only replaying process had started on the faulty machine. That machine's turn came after 35.9 core-seconds of work, and a second process is earned at 40.
Leaving the turn out would only lose a check, since a process without the optimizing compiler can catch that compiler's faults on its own machine.

The test now demands that a machine which catches itself be the only one that has replayed anything, and that some seed be caught by another machine. Its seeds and workload are the same.
With 40 seeds, spot checks caught all 40, and one on the faulty machine itself. Three of the 279 checks were of a machine by itself, all before 38 core-seconds.
A new case of `SpotChecksTest` demands that none follow the 40th core-second. Both tests fail if a machine prefers to check itself, and the new case also fails if no second process ever starts.
