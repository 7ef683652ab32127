# The slowest machine of the moment

**Problem.** [The last series](what-a-hop-waits-for.md#what-is-left) left `night` waiting for tasks and for a core on one node after another, and [on 499 machines](night-on-600.md) it waited for hops.
All runs here are on one-core VMs with new nodes. **Each figure is one run, and runs that should be alike differ by about 2 s.** The runs of one table gave the same bytes.

## First series
**Question.** On 64 machines of unequal speed, what does each of these gain alone: compiling the runtime without traps in the warm-up, lending between neighbours in place of the
coordinator's rounds, yielding the core from background tasks, and no moves? And where does each machine's CPU go?

`night --every 20 --whole-hubs`, at `ac3a7556`, in seconds:

| | the run | first result | result 50 |
| --- | --- | --- | --- |
| the new warm-up and lending | 29.5 | 6.1 | 12.5 |
| the old lending and its threshold, and the JIT's usual limits | 30.2 | 6.3 | 13.2 |
| the old lending | 29.1 | 5.4 | 12.1 |
| background tasks yield the core at each poll | 29.9 | 6.0 | 13.8 |
| no moves | 40.1 | 4.9 | 12.7 |
| the first row, under the standard faults | 34.1 | 4.8 | 11.6 |

**None of our changes showed in the whole time.** [The warm-up](compiling-before-the-run.md) did halve the compilers' time in the run, from about 2.4 s to 1.2 on each node. Moves matter: without them two machines held the run up.

**A wrong guess.** We expected a machine's stolen time in its warm-up to predict that in the run. It was 1 to 6% for all, and in the run it went from 0.2 s to 6 s, and differed from run to run.

### Lending
`night`'s tasks in vectors took about as long as the threshold under which tasks are not lent, which was 20 µs and 500 ns a word. That may be why the plain loop had waited longer for tasks. It is now 150 ns a word.

The coordinator paired nodes once a second, from reports that were up to a second old, and only beyond half a second of lag. A node now asks its neighbours itself (`host/Lender`). That gained nothing above.
We kept it because a lookahead of 24 periods holds under half a second of tasks, because it needs no leader, and because one object's 60 tasks on three simulated nodes end 1.4 s sooner than with no lending, where they ended 0.8 s sooner.

One fault test then failed. It pauses one of those three nodes for 750 ms, and allows the run to lose a quarter of that. The run lost 233 ms against 197, though it ended after 2.4 s and not 3.3.
- We blamed the paused node's own third of the tasks. But keeping it from borrowing lost 359 ms. We then blamed a move, and preventing that made every variant worse.
- Part was a real delay. When a proposal to save results was given up on, and took effect all the same, nobody told the shard, which offered them again after 300 ms. It is told now.
- The rest was that several nodes are through the test's 30 tasks before the stall ends. So its case with lending now has two nodes and twice the work, at the old limits. It loses 21 ms.

**A livelock.** Fresh schedules found that a shard with one task, which it keeps, was asked to lend at every tick. That is mail, which goes before tasks, so on slow workers the task never ran.
A node now goes back to a borrower only if a loan really left, and otherwise waits twice as long each time.

## Second series
**Question.** On 499 machines the run waits for its tail, and on 64 for its CPU. On 200, what do sparing the slowest eighth or third, a shorter timeout for lost segments, and removing `FanIn` take from the tail? And where does the start's time go?

`night --every 3 --whole-hubs`, with a faster kernel, at `c42190db`. All rows spare the slowest eighth or more, have no `FanIn`, and resend after 50 ms.

| | the run | accepted | first result | result 50 | hops of over 0.2 s |
| --- | --- | --- | --- | --- | --- |
| a lookahead of 100 periods, which grows by 4 for each result | 31.5 | 2.2 | 4.5 | 11.6 | 10 |
| background tasks rest for half of the time | 29.9 | 2.1 | 3.8 | 9.8 | 6 |
| the slowest third get no shards | 30.2 | 2.1 | 4.3 | 12.0 | 2 |
| **a lookahead of 24, which grows by 2** | 26.7 | 2.3 | 4.4 | 9.3 | 8 |
| that, and tasks rest | 31.1 | 4.7 | 6.5 | 11.8 | 9 |
| **a lookahead of 24, under the standard faults** | 28.6 | 2.0 | 3.9 | 9.0 | 6 |

- **The lookahead** is now 24. Sampling has become so cheap that a long one wins little in a fault, and while it grows, each period does the work of four in cold code.
- **The start.** In the last row the client had parsed its options after 0.36 s, checked the code and found the leader after 0.73, wired after 1.32, and stored everything after 1.66. It wired about 0.2 s sooner in the three runs that had
  the parallel collector, a large young generation and huge pages, and it now gets the first two. In the fifth row its machine was slow throughout.
- **Resting** was meant to keep a VM under its host's quota. It showed no gain, and is left out.
- **The long hops are not our TCP's lost segments.** With `TCP_RTO_MIN_US` at 50 ms they took 0.25 to 0.4 s as before, so that is left out too. They mostly follow a burst on the same connection.
  Our guess is a loss in the tunnel below, whose timers we can't set. Slow readers on loopback did not reproduce them. They are about 2 s of a run.
- **Sparing a third** gained no more than an eighth. We did not run without any.

## Relieving a bottleneck
In most of these runs one or two ordinary nodes were 3 to 7 s of the path, and the placer left them alone, since their loads were ordinary. So the coordinator now reads the results' traces (`placement/Bottlenecks`).
We replayed the rule over 14 recorded paths: a node that has 15% of the last 3 s, with no wait counted as over 60 ms. On 200 and 499 machines it mostly named two nodes a run, and the first was often 3 s or more of the path from then on.
At 23% it came too late. Such a node keeps only its heaviest shard, and passes on no frames. **The gain is computed from those paths, and not all of it is real,** since the next slowest node takes over.
