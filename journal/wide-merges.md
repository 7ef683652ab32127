# Merges with thousands of senders

**Problem.** `million`'s busiest book has 11,869 policies and takes 520 million claims, all on one worker. At 95 ns each, that is 50 s of a run that should take 180, and every period waits for it.

**Finding.** We had planned to give its unpacking and sorting to other cores. But most of the cost was waste. A round held at most 4 MiB, so a period's 31 MB took ten rounds. Each round visited every sender
three times for about eleven claims, and missed the cache at both ends of its queue each time.

## Options
`StageBenchmark` drives the real classes with made-up claims. These are ns a claim for merging and then for serving, which only folds the history. Each is the median of 100 periods in one run, on six cores of a busy AMD EPYC.
All the ways gave the same history.

| way | 400 merges of 100 senders | 8 of 1,500 | 1 of 12,000 |
| --- | --- | --- | --- |
| before (60 periods) | 18 + 7 | 17 + 8 | 80 + 14 |
| rounds as large as the queues' budget, with senders prefetched 32 at a time | 16 + 7 | 11 + 8 | 23 + **44** |
| the same, with rows prefetched as they are served (`a919800d`) | 14 + 7 | 13 + 9 | 21 + 17 |
| each request copied straight to its place (`dfb90323`), on one thread | 22 + 7 | 26 + 7 | 32 + 7 |
| the same, on six | 22 + 7 | 15 + 7 | 13 + 7 |
| rows put in order after the sort (`86f3da68`), on one thread; on six | 13 + 7 | 15 + 10; 10 + 10 | 51 + 7; 29 + 7 |
| **an index alone below 8 MiB, and straight to its place above, on six** | **14 + 7** | **10 + 7** | **12 + 7** |

A large round alone only moved the misses into serving, where the history's chain of multiplications leaves the processor no room to overlap them. Putting the rows in order afterwards
needs a second array, and those two were too large for that run's pool. Copying straight to the place loses on small rounds, where one bulk copy is quicker than many of 24 bytes.

## Decision
`KeySort` has both ways, and takes threads only for the large one. A round may have a 256th of the heap, up to 60 MiB, and a worker's pool keeps arrays that large if its heap has room.

Unpacking stays with the shard's own worker. Taking a claim in costs 10 ns, which is 5 s in all, and most of that passes while the book waits for its slowest policy.
Looking up 32 inboxes together (`SegmentReader`) took it from 15 to 13 where a shard has 40,000, and gained nothing clear where it has 12,000.

**A replay was four times as dear.** A trace of `million` under faults showed restored books on the critical path. With 20 periods queued, a round followed every sender for 16 of them, and then cut all that
down to what would fit. A sender now stops at the first mark past its share of a round. That took the merge of 12,000 senders from 52 ns to 12, and eight of 1,500 from 36 to 25.
Taking claims into such deep queues costs 17 to 26 ns, where unpacking alone is about 7, so other cores could save little of it.

Packing and unpacking without checks of bounds gained about 1 ns each, which is not worth the risk.
