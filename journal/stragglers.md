# A node that is slow from the start

**Problem.** One of 24 simulated nodes was made ten times slower before the run began, and `Pipeline` took 3.1 to 3.2 times as long. The ledger showed one round of moves at 1.8 s, and none after it.
`LoadEstimator` learns a node's slowness from what its shards' steps used to cost, and these shards had no cheaper past. So they seemed heavy, and the last one seemed to need a whole core wherever it went.

## Options
The shards that did move are evidence: they cost far less elsewhere. Each figure is one seed of `RentedTimesTest` with 600 periods, against a calm run of 35 to 39 s.

| option | time, for seeds 1, 2, 3, ... | what went wrong |
| --- | --- | --- |
| Correct the weights and the node's slowness by that gain | 1.59, 1.10, 3.19 | Within three seconds the slowness had passed into the weights again, since their histories were so short. |
| Keep the gain as the node's least slowness for minutes (`98791e30`) | about 1.1, 1.1, 3.4, 1.1, 1.9, 1.2 | The gains of one node's shards ranged from 2.6 to 28. A node that was rated 4.5 was given shards again and again. Sound nodes were rated up to 3.9. |
| **Leave such a node no shards, if it is also still much busier than most** | 1.13, 1.13, 1.10, 1.16, 1.12, 1.13 | |

We had expected the gain to be a usable measure of speed. It is only good for a yes or no, and needs the second condition even for that.
What is left is the two rounds of moves, which take five seconds.

Two more options were set aside by reasoning. Blaming a node for shards that are all heavier than most would misjudge a hot stretch of the graph, since neighbours start together.
A timed loop on every node would act a round sooner, and would also find a slow node that has a single shard. But a throttled machine passes it as soon as it is idle.

## On real processes
In one run the first result came after 15 s, presumably since the slow node took that long to start its shards, and it still had a shard at 28 s. In two others it was suspected, and so lost them. So no gain is shown there. The main job hides the wait, since the other nodes work ahead on their tasks.
A program without tasks would wait. Moving a shard that has been slow to start would mend that, and was not tried.
