# Earlier phases first

**Problem.** On one machine `evening` kept 28 of 32 cores busy, though the nodes had equal loads. We had blamed the machine,
and then the compiled loop. The clue was in a run on eight one-core nodes: a period took about 2.3 s, but the median wait for
a result was 4.5 s. Results were coming in pairs, so two periods were being worked on at once and ending together.

**Why.** `Rota` gave a node's shards equal time, but they don't have equal work. The light ones ran ahead into the next two
periods, as far as the job allows, and stopped. Only then did the heavy ones get whole cores, and a shard can't use more than
one. So the pipeline's depth was spent inside each node, and none was left to absorb differences between nodes. `Waves` was meant for this,
but it orders the arrival of futures' values, and since policies sample before they wait, most of the work no longer starts with one.

**Options.**

- *Weigh each shard by its measured load.* A form of it had been [tried on `flood`](data-path-speed.md#a-second-round-few-gains), and
  was slower. It also needs several periods to learn, and `evening` has only 40.
- *Let policies sample further ahead.* By reasoning, that only moves the window. A program can't ask whether a future is filled,
  so its claims would be put off by just as much, and three periods would still be open.
- *Chosen: serve the earliest phase.* A shard's phase is the earliest future that its next few requests carry. Futures are
  compared only if one object asked for both. A shard that is ahead swaps places in the queue with the one furthest behind, so
  those with no phase, such as collectors, keep their share. It still sees to its packets, since checkpoints wait for its
  acknowledgements. The phase is a guess, so after 32 turns it runs anyway.

**Measured** on the quiet 32-core VM, on `evening` with 2,500 samples and seed 5501, with every byte checked. The rows are in the
order of the first three runs, and the second three went back up. The VM got faster as it went.

| | 8 nodes of 4 cores: seconds | core-seconds | 30 nodes of one core: seconds |
| --- | --- | --- | --- |
| equal shares | 38.7, 33.2 | 1,127, 961 | 38.8 |
| earlier phases first | 32.1, 28.3 | 946, 834 | 38.7 |
| the same, without `Waves` | 33.1, 31.1 | 974, 911 | 38.8 |

On the shared VM, with 3,000 samples, it took 37.3 and 36.4 s against 43.4 and 44.9, and the workers were busy 0.96 to 1.0 of the time
where they had been busy 0.81 to 0.92. Those two builds also differed in the changes below. So `Waves` stays, and the gain is for nodes with several cores.
Thirty one-core nodes already kept the whole machine busy. **We did not expect the CPU time to fall too, and don't know why it did.**

**A bug that the test found.** At first a swap left each shard's account of used time behind, and a collector among two busy
shards then got 44% of the turns. The table was measured with that bug, and the figures after it without.

## Nodes that come back

The same log showed a node that had come back waiting 4 to 9 s for its first shards. It then got two, of its share of eight,
in each round of moves, and those were 7 s apart. The standard faults return a node every 15 s or so. Worse, in a larger cluster a
round that relieves only some of the busiest nodes gains nothing, and was not made at all.

Now, when over 7% of the nodes run nothing, the next checkpoints are called as soon as they may be, and a node with under half of the mean
load takes its whole share at once. Four clusters of eight one-core nodes ran that `evening` side by side under the standard faults,
with two seeds for the faults: **165.2 and 167.7 s, against 169.9 and 172.9.** That is small, and two earlier pairs on the busy
VM disagreed with each other. Each cluster was pinned to eight cores, so the survivors' other threads had the dead nodes' cores, which
flatters both sides. The risk, by reasoning, is that nodes which are wrongly suspected in waves now cause more moves.

## On 63 one-core VMs

With these changes, and those of [slow-is-not-dead.md](slow-is-not-dead.md) and [bounding-the-replay.md](bounding-the-replay.md), a ninth of
`night` took 88 to 94 s under faults. It had been on course for 170 s, on other VMs. We can't say how much of that is owed to which change, or to the machines.

`evening` gained nothing there. In one run the busiest node was at 0.88 or more in every epoch, the mean was 0.44 to 0.85, and the first
shard moved after 28 s of 65. **What would be needed** for 6.5 times the speed of eight nodes is 54 s: a balancer that trusts its first
samples, or running the slowest node's shards twice. We tried [moving sooner](balancing-by-measurement.md) before phases were ordered, and it lost.

## Tried on `flood`, for little or nothing

| idea | result |
| --- | --- |
| The merge fetches the queue of a sender two ranks on, who is likely to be served soon | The merge's samples rose from 22 to 27, and the fold's fell from 9 to 6, in units where the arithmetic was 11 both times. Dropped. |
| A policy keeps its period in one array, not three, and a book ranks its years with a heap, not a sort | In the same units: claiming 17 to 15, and books 7 to 6. Kept. |
| Keep the sampling loop from being inlined, on `evening` | 36.3 s against 35.0. The loop is 87% of the workers' time either way. Dropped. |
| Logs outside the heap | Not built. A node allocates 14.6 GB in a run, of which logs are 0.5, packets 9.2 and checkpoints about 2.7. Memory outside the heap would escape the memory guard. |
