# One scale for the cluster

## The problem
Many rules apply only among hundreds of nodes, and eight places each counted something of their own against 100.

| place | what it counted |
| --- | --- |
| `Rebalancer.willing` | the nodes that one run could use at that moment, so not those that were away, slow, set aside or allotted to others |
| `NodePool.isLarge`, with `Standbys` and the `Rebalancer`'s constructor | the run's live nodes |
| `Directory`, `RunQueue`, `CutDetector` | the live nodes, in three senses |
| `Steals` | the nodes that were not retired |
| `NetworkPriority` | the machines of the live nodes |
| `ProcessSplit` | the founders |

So a cluster lost its protections just when it needed them. With five of 104 nodes dead, the voters got shards, though they had been given no second process. On 112 machines, a pause of 54 others for 20 s put shards on the voters, and cost the leader its place. Five equal runs on 499 machines get under 100 nodes each, and none of them waited for verdicts or gathered its recoveries. No audit could run these rules, since none has 100 nodes.

## The decision
The leader's `ScaleKeeper` commits the scale to the ledger's roster, and the view takes it to every node. The table of its transitions is in [the manual](../docs/internals/placement.md#among-hundreds-of-nodes). The placer no longer counts: a member is *spared* or it is not, and none of its fallbacks gives a spared member a shard. A run with only spared members has no nodes, and waits.

The options below were weighed by reasoning. Only the chosen one was built.

| option | why not |
| --- | --- |
| Derive it from the roster at each use, with the nodes that are away | That has no memory. Workers are forgotten after 30 s, so a longer pause of a few would flip it. Servers that hold a last copy are never forgotten, so a cluster that had really shrunk would idle its voters for ever. |
| Keep it in the leader's memory | A new leader would decide afresh, in the middle of the fault that caused its election. |
| Shrink at 90 or 75 | The pause on 112 machines leaves 58. At 50 nodes the voters are a tenth of the cores, which is the most that we would idle for long. |
| Use the voters at once if no other node is live | After a power cut the voters are the first to be back, and a cut may leave them alone. They would be given the shards of 499 machines. |
| A second timer, in each coordinator, for that case | The minute after which the cluster has shrunk serves for both. |
| Count only the founders | A cluster that grows from five would never be large. They count for the first decision, since a voter must choose its processes before it has joined. `SHRUNK` is a state of its own so that they count only once. |

A run that can use only voters while many other nodes are in service, as early in a rolling upgrade, would wait for ever, since the cluster would not shrink. It gets the voters at once.

**What failed.** The first version ended a run's wait at the first node's return. After a simulated cut of 20 s around the voters, two of 15 nodes were revived first, and were given every shard. Their own shards were 20 s ahead, so all results were withheld while two nodes replayed the work of 15, and no shard moves while results are withheld. There was no result in 60 s. `Homecoming` now holds the recovery back while nodes keep returning, and that run needs none.

`NetworkPriority` counted machines so that nodes on one machine would not give way to each other. It now asks that directly. Before, a voter that shared its machine lowered its threads if 99 other machines existed.

## What shows it
| check | at `cc2d95a9` | now |
| --- | --- | --- |
| The tester's script, which kills five of 104 real nodes | The tester saw 6 or 7 shards on each voter. | The voters have none of 595. |
| Simulated: a pause of about half of the nodes, a new leader with more away, and a cut around the voters | A voter got a shard in each, on 104 nodes. | None does, on 20 nodes that count as large. A minute of 104 took too long for the suite. |
| Simulated: all nodes but the voters are drained | The drains did not end in 90 s, on 104 nodes. | They end, on 20. |
| An audit of twelve nodes with `--large --grid`, in a storm of 3 minutes | It could not be run. | 31 faults, 5 runs, 270 results and no broken promise. The voters had no shard in any of 21 statuses. That was before `Homecoming`. |

## What it costs
- A run waits a minute if only voters are left. An election in that minute begins it again. So does a cluster that was founded with 100 nodes and starts with its voters alone, also after a recovery that makes a new ledger.
- A cluster that has come down from 100 nodes to between 50 and 99 does without five nodes' cores and heaps.
- A voter of a cluster that was founded large still has one process after the cluster has shrunk, until it is restarted with `--processes 2`. Its network's threads keep their priority.
- The roster has a new field and the log a new entry, in format 14, and the view a new field, in protocol 9. An earlier ledger counts as small until its first leader's first tick. A small cluster commits nothing more.
