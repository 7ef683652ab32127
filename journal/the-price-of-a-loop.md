# The price of a loop

**Problem.** The simulator's watchdog allows 10 virtual minutes without a new request. About 5 in 1,000 schedules of
`fanout` broke that inside one method of 100,000 turns; 367250707400114 needed 51 minutes.

**Why.** Nothing was lost or repeated. That schedule drew a quantum of 14 turns, a slice of one or two polls, and a wait of
up to 398 ms for a worker. The shard gave its worker back after every slice, whether or not anything else wanted it, and
then waited for it again. So a turn cost 30 ms, nearly all of it with the node's only worker idle.

**The wrong guess** was that no engine could do better, and that the test was therefore at fault. Independent reviews found
each of three remedies looser than the first watchdog:

| Remedy | Why it was looser |
| --- | --- |
| Excuse up to 40 minutes in which loops turn. | A livelock can turn loops. And the slowest schedule still failed. |
| Speed up a node that has only looped for five minutes. | It changed the timing of schedules that had failed, and speed can cure a livelock. |
| Excuse a stuck schedule that passes when sped up, repeats no turn, and gets an even share of a worker. | It never showed that a right engine needs so long. With 12 shards, a loop twelve times as slow would pass. |

**Chosen: fix the engine.** A shard that has done nothing but compute in one method keeps its worker for further slices, for
as long as no other task waits and the memory guard does not object (`ShardRunner.takeTurn`, `Threads.areWanted`). It earns
one more for every eight that it has computed, up to 64 in a row. Between any two it still suspends the method, takes its
events and may checkpoint, so on a real node nothing waits longer than it did. The gain there is a hand-over every 4 ms, and
was not measured.

The watchdog, the schedules' timing and their seeds are again the first version's, and no schedule is excused.

Two simpler fixes were rejected by reasoning, since the simulator runs a task whole. Lengthening the slice itself would
suspend methods less often, which is what the tests of frames rely on. Letting every busy shard keep its worker would let
fewer faults strike in the middle of any program.

**Measured** on `SchedulesTest`'s seeds, just before and just after the change:

| | Before | After |
| --- | --- | --- |
| Stuck, of `fanout`'s first 1,000 | 5 | 0 |
| Recoveries from a lost node in each of those, on average | 3.1 | 2.7 |
| Longest whole run, of its first 12,500 | | 361 s |
| Schedules of the other 21 programs whose trace changed, of 1,050 | | 9 |

At `9f6d262`, 30,000 fresh schedules of 60 programs passed, and so did those 12,500.

**It bites.** With every delay at its greatest, the shortest slices, three nodes and 12 shards, a run takes 410 to 510 s.
There `PlantedBugsTest` has the watchdog catch a loop that is half as fast, and a shard that never keeps its worker. Random
schedules catch a loop that is twelve times as slow, and a suspended loop that loses its work is stuck after 10 minutes.

**What is left.** With those same extremes and all 12 shards on one node, 5 runs of 6 are still stuck, mostly because each
slice reads the clock several times, at 5 ms a reading. By the odds of the draws that is far rarer than one schedule in a
million. If a search meets it, it fails.

**On whole nodes** a machine may be three times as slow again, and a search met it twice: 367250707450681 and 367250707450782
needed 735 and 845 s, with slices of one poll and a quantum of 10 and 9 turns. No turn was lost. Each slice read the clock six
times, twice only to tell the subscriptions a time that they need roughly. After 64 slices in one method they now get the
time at which the shard was entered, and those schedules take 503 and 573 s. Shorter methods are left alone, so that their schedules stay
as they were. A real node gains nothing to speak of. By arithmetic, the slowest machine with the slowest clock and a quantum
of 8 still needs 750 s, and would fail.
