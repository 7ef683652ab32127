# What a new leader costs among hundreds

**Problem.** On 499 one-core machines, `night` had four elections for two kills of the leader, and a cut's shards got new owners only after 6 s. We read the logs and the threads' CPU times of
[the third fleet's](night-at-full-size.md#the-third-fleet) two runs with faults, at `2d16b905`. Times are seconds after the fault.

| fault | a new leader | its verdict is made | and committed | shards have new owners |
| --- | --- | --- | --- | --- |
| the leader is killed, three times | 0.37 to 0.45 | 0.8 to 1.1 | 1.1 to 1.8 | it had none |
| the same, a fourth time | 0.37 | 1.5 | 3.0 | the leader was deposed at 3.4 |
| a cut takes fifty, and the leader, three times | 1.1 to 1.2 | 2.6, 4.4, 4.9 | 2.8, 5.7, 5.3 | 3.5, 7.0, 6.3 |
| a cut takes fifty, but not the leader | | 1.8 | 2.0 | 2.1 |

**A wrong guess.** We took two of the four elections for needless. The leader had been in the cut, so only one was, and no election was slow.

**The cost is the new leader's core.** It had no idle time from its election until the next, in most terms. Of 200 ticks in 2 s, the hypervisor took about 30. The network, control, coordinator and repair threads and the two compilers
then got 13 to 21 each, which is an equal share. The network's thread needs about as much as that in a calm second, so the burst of a takeover left a backlog that never drained. The deposed leader's took 40 ticks as soon as the others stopped.
Verdicts count time in that thread's ticks, on purpose, so a window of under a second lasted 3.2 s. Commits and heartbeats wait in the same queue.

| change | why | alone |
| --- | --- | --- |
| A voter among 100 machines or more makes all its threads but the network's nicer by 5 (`NetworkPriority`). | The network then gets three times another thread's share, when it wants that. | By arithmetic, up to 37% of what the hypervisor leaves, where it had 17%. |
| Repair judges each set of holders once in a round, and not each layer. A ring of disks is sorted by keys that are worked out once. | Repair took 11 to 19 ticks for 10 s after each cut, with a pass over every layer twice a second. | not measured |
| A leader of 500 nodes ticks every 50 ms without news, and not every 20. It reviews the queue every 250 ms, and not every 50. | Ticks were over half of the control loop's samples in 16 s of a cut of 500 simulated nodes, and the queue's review was 39% of them. | not measured |
| Checkpoints go to the voters of such a cluster last. | A voter took in 6 to 19 MB at each epoch, just when its reports came. | They get none, in `LeaderLoadTest`. |

**Why the others are lowered.** Raising one thread takes a privilege, and so does undoing a lowering. If only the compilers were lowered, a voter that was later given shards would compile them slowly for good. With all lowered alike, only the network stands out.
[The idle class](what-a-hop-waits-for.md) had once stopped whole nodes, by way of locks and safepoints, so the step is small.

**Results whose holders were cut off** cost little. One was stored again, since two of its four voters had gone, and that was over before the shards had new owners.

## On 499 machines again
This was one run on another fleet, at `b72a63a67`, which also had a lighter coordinator. So it does not show what each change gained. There was no needless election.

| fault | a new leader | its verdict is made | and committed | shards have new owners |
| --- | --- | --- | --- | --- |
| the leader is killed, twice | 0.5, 0.2 | 0.8, 0.5 | 1.3, 0.7 | it had none |
| a cut takes fifty, but not the leader | | 1.2 | 1.3 | 1.4 |
| a cut takes fifty, and the leader, after the run's end | 1.6 | 2.7 | 2.8 | |

In the 14 s after the first kill, the leader was idle for up to a third of each 2 s, and not at all only at the cut. Repair took 2 to 5 ticks, and control 7 to 12 after its first 2 s. **A cut that takes the leader was not met under load.**
Repair still took 13 to 16 ticks once in each later term, and the cold compiler 8 to 23 throughout.

**Not built.** Voters could warm the leader's code up while they follow, since they are two thirds idle, and the compilers took a sixth of a new leader's core. That needs a second, harmless copy of each handler's inputs.
