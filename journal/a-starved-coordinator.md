# Where faults and sick machines put 70 s, and what the coordinator can save

**Problem.** On [the third fleet](night-at-full-size.md#the-third-fleet) of 499 machines, `night` took 56 s without trouble and 126 s with the standard faults and sick machines.

## The account
We laid all nodes' logs on one time line, beside the critical path. A stall is the time that the results would have needed at 11 a second, taken from the time that they did need. These are rough readings of single events, some of which overlap.

| cause | times | seconds | where they went |
| --- | --- | --- | --- |
| The first cut, which took the leader, and the kill of the group 10 s later | 1 | 22 | The verdicts took 4.9 and 2.9 s. From each to its entry took another 1.4, and the replays 3 and 4. A reset then held one link for 2.4. |
| Spells of five sick machines, outside that | 9 | 20 | One to 4 s each. The verdicts of a spell came up to 3 s apart, and each had a replay of its own. |
| Rounds of planned moves | 10 | 9 | Each took up to six entries. The run without trouble had nine rounds. |
| The leader's kill, with the catalogue sealed | 1 | 6 | The next leader heard of it behind 499 statuses, and lost its term before it had acted. |
| The second cut and the second kill of the group | 2 | 8 | |
| Pauses, a lost disk and the second reset | 4 | 5 | |

Faults come by the clock, so these feed on each other. About 6 s in every 10 were lost, and the 56 s of work were spread over the rest.

**The leader had no idle time in nearly all of that run.** Its threads each got about a tenth of the core, and the coordinator needed about that much without any fault. So it was always behind, and every step that passes through it took 0.4 to 1.4 s.
The same spell cost 1 s when the leader had time, and 4 s when it had not.

**A wrong guess.** Only three epochs had been logged as stored, so we expected long replays. But six more had been committed in part, which the log does not show, and replays were under 10 s of the path.

## The simulator shows it once the coordinator is starved
[Its prices](what-the-leader-does.md) assume that the coordinator has the core. In a throwaway patch we instead measured the real CPU time of each of its tasks, and had the next task and any proposal wait 25 times that. That stands for machines half as fast, and a share of 8%.
The program had the main job's shape, with 3,257 shards on 499 nodes, 400 results, the standard faults, sick machines, and an eighth of the nodes in stalls. Real CPU time is not repeatable, so nor is a seed. Each cell is one run.

| build | seconds, seed 1 | longest wait | seconds, seed 2 | longest wait |
| --- | --- | --- | --- | --- |
| `cd85a733a` | 62.1 | 8.1 | 54.8 | 4.6 |
| The first six changes below, of which the sixth had a bug that put rounds off | 46.2 | 1.4 | | |
| With that mended, and the seventh | 42.7 | 1.6 | | |
| With all, and that day's changes elsewhere | | | 41.5 | 2.0 |
| The same with no faults or sick machines | | | 32.9 | 1.2 |

## What we changed
All but the coordinator's cheaper loops apply from 100 nodes on. **No change was timed alone,** since a run takes six minutes and varies by more than most of them gain. The counts are of seed 2, before and after.

| change | why | what it did |
| --- | --- | --- |
| The members are kept until the roster or a verdict changes. Sums over all hosts are taken four times a second, successors are named every 5 s, and housing skips the nodes that can't win. | Looking at every node in every update was a third of the coordinator's profile, and naming successors a tenth. | With the fewer reports below, 21 samples for each simulated second became 13. |
| A recovery takes along the shards of the nodes that await their verdicts. | The run stands still anyway, so a false alarm costs little there. | 12 recoveries became 7, in a run a quarter shorter. |
| Sealed shards wait 0.3 s for each other, and their reports go first. No round begins while a verdict, a replay or a call is near. | Each entry is announced to every host, and delayed the next. | Moves had 8.4 s of the path, and have 0.9. There were 2,029 orders to seal, and are 405. |
| Borrowers are named anew only once a sixteenth of the list is wrong. | Each verdict cost a packet of 1 KB to every host. | 3,090 packets became 1,255. |
| Slow nodes are noted in the trace every 2 s. | By arithmetic, their notes were more entries than the results. | not counted |
| Preempted machines keep their shards for 12 s, after the first round. | A round costs 0.5 to 1.2 s, and [the ranking](stolen-time.md#can-it-be-foreseen) ages slowly. | not counted |
| Wanting a successor is no news. | Nearly every shard comes to want one in each epoch. | 24,034 statuses became 15,293. |
| The first checkpoint waits 12 s, and a node that results wait for is relieved at once. | In each of five traces one weak machine had most of the first 12 s. It held the first checkpoint up too, and no shard moves meanwhile. | The simulator has no cold code. |
| Such a node is found by the last 9 s, and not 3. | We replayed both rules over five traces. After the first 12 s, the old one named nodes that went on to cost about half a second, which is less than a round. Most had been relieved, so that is biased. The new one names the same early nodes, and few others. | not counted |

## On 499 machines again
`b72a63a67` had the changes above but for the rules about a near call and a new leader's first round. It also had [a lighter leader](a-new-leader-among-hundreds.md), and loans to preempted machines. On another fleet, in one run with the right bytes,
**it took 75.8 s with the faults and sick machines,** of which 6.7 were before it was accepted. So that gain is not this entry's alone. The longest wait was 6.2 s. **Both are still far from the targets,** of 36 and 4 s.

| what is left | seconds |
| --- | --- |
| The first 17 s gave 52 results, with cold code, two spells, a pause and a leader's kill. | 12 |
| The cut: 1.2 s to the verdict, 0.2 to the entry, and 3 for replays from the very start, since no checkpoint had yet been committed. | 4.5 |
| The group's loss: 0.4 s to the entry, and 2.5 for 50 periods and every shard's hashes. | 3 |
| A reset during a handover, and a lost disk. | 3.5 |
| Five later spells, of which three took one entry. | 5 |
| Five later checkpoints and five rounds of moves, mostly of hubs and their neighbours. | 6 |

Most entries now follow their verdicts within about 0.3 s, so **what stands in the way is no longer the leader.** Each stall is a verdict of 0.5 to 1.2 s and then a replay of as long, in a program whose every round waits for every node. Only a second live copy of each shard could hide that, and the cores are 90% busy without one.

The paused node's shards went along with a slow one's, 0.2 s before its own verdict. Three seconds later a node that was never suspected lost its shards, which we take for a wrong guess of [the rule for churn](../docs/internals/checkpoints.md#churn). It cost under a second, and that rule is unchanged.

The two longest waits each began with a planned move of one region, whose logs were too large to hand over. Its replay kept the gate shut for over a second, until the next fault came. Such a shard now first waits for a commit. **That has met no fleet.**

## What failed, or was not built
- **Evening the cores in the same round** (`cd0b23a0c`), to refill the nodes that are back from a cut. 800 results took 77.8 s with it, and 76.4 without.
- **Remembering weak nodes through an election,** from the ledger's traces. It would have saved at most 3 s of that run, and adds to a new leader's first update.
- **Checkpoints during a stall,** when most nodes are idle. The few that replay would have to take theirs too, and the leader would get 499 large reports while it waits for agreements.
- **Rarer checkpoints without faults.** Each costs about a second, so every 20 s would save about 4%. But the loss of a busy hub would then replay for over 10 s.
- **Recovering at the first alarm.** It would gain about 0.2 s a spell, and we don't know how many alarms are false.

## The review's scripts
`sim-gate` passes, with 2.4 against its limit of 2.5. It was 2.5 at `cd85a733a`, and the waits are 0.08 and 0.19 s. `sim-slow-node` can't tell, since it calls a method by reflection that went with [the old rating](one-rating.md).
`real-slow-node` can't tell on the four cores that we had, since it asks for five.
