# One placer

**Problem.** Three mechanisms placed shards: a [balancer](balancing-by-measurement.md), [huddles](huddles.md) and [processions](processions.md). Each had thresholds to keep
it from fighting the others, and the last two needed withdrawals to keep them from failing runs. They left rings on fewer than seven nodes spread, and acted only
after a commit, at least 7 s apart. On 64 one-core VMs the busiest node was 0.8 to 0.95 busy in every epoch, and the mean one 0.4 to 0.5.

**Chosen.** One estimate of the time that the run needs, and a local search that lowers it (`Assignment`, `Placer`).

| term | how it is known |
| --- | --- |
| The peak of the nodes' loads | Hosts report each shard's time about once a second. Tasks count when they are started, not when they are run, since a node that runs them ahead is always busy. A hub counts twice. |
| Packets | 20 µs at each end of a batch that crosses. Batches that may linger don't count. |
| Waiting | The time for which even the busiest node is idle, shared among the batches that cross. So it needs no clock on the network, and corrects itself: if gathering gained less than was forecast, the next estimate says so. |
| A move | 10 ms and 30 ns a byte, to be earned back in 10 s, and a quarter of the shard's load as a margin against noise. |

The peak is a norm of the eighth power, so that relieving one of several busy nodes counts. Single shards move, and so do groups that exchange batches, since a ring that
is already in line gains nothing from any one shard's move. There are no swaps: with that margin, two shards of about one size gain nothing by them (reasoning only).

## In a model

`ModelRun` is a formula with a real `Rebalancer`, and noise of 15% on each shard and 5% on each node. It has 600 nodes, of which the slowest take 2.3 times as long as the
fastest. Each figure is the pace as a share of what perfect sharing would give.

| shards a node | as dealt | the next 8 s | after 26 s | a tenth cut off | 4 to 8 s after their return |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.54 | 0.74 | 0.85 | 0.79 | 0.83 |
| 6 | 0.58 | 0.77 | 0.86 | 0.83 | 0.83 |
| 10 | 0.59 | 0.77 | 0.89 | 0.87 | 0.88 |

So we kept six. A search took 12 ms of CPU on average, and the slowest, on a cold JVM, 130 ms.

**What it can't do.** When some node of the 600 begins a slow spell twice a second, the pace stays at 0.53, since there is always one that has not been relieved yet. Only
work that runs ahead can bridge that.

**Wrong guesses.**
- A ring of 3,600 shards never gathered. All its nodes were so idle that the price of one move was the peak, and outweighed the hop that it saved. The norm now has a floor.
- We counted only the time for which a shard held a worker. A simulated run gathered on a node where every turn waited long for one, seemed idle there, and was stuck. A node
  that other runs keep busy would look the same. Hosts now sample that wait, and add it (`Contention`).
- Then we added every such wait. On an overloaded machine, a ring that needed a third of a core seemed to need three, stayed spread, and [failed an audit](auditing-the-promises.md#bugs-found). Keeping the wait
  with the node, and not with the shard, gathered it too, but shards then chased nodes that were empty, and two fault tests failed. So only a wait to be woken by another node is left out.
- We trusted a node that seemed fast. On `tally` the ledger, with 110 MiB, then moved twice in five seconds to nodes whose tills had merely become cheaper. A shard that arrives is now
  expected to run no faster than usual.
- We expected it to matter how fast a lasting slowness passes into the shards' weights. From half of it at each sample to none, the results differed by a few hundredths either way, so it stayed.

## Running out of memory

A huddled run counted its allocations, and a node that it filled all the same withdrew for good. The fourth withdrawal failed the run. We weighed three replacements.

- *Keep withdrawals.* On three nodes, which may now gather too, the run would lose a third of its memory, so placement could still fail it.
- *Go on with the same host.* An allocation may have failed halfway through a change to its queues.
- **Replace the host, and deal again.** The deal is a function of the graph and the members, so any leader can tell whether the placer was to blame, and nothing is counted or remembered.

The price is that an object which fits nowhere may fill two or three nodes before its run fails, and that a gathered run now fills its node without warning.

## Ties that are only chance

An audit of 50 nodes on an overloaded machine failed, because a ring whose stations spawn children had saved 8 of 144 results after 90 s. Its record showed the ring
partly gathered all that time, so we first looked for a cause in the cut links. But the simulator showed the same without any fault: on 50 nodes, 40 ms apart, such a ring
(`Errands`) took 1,162 s, against 2 s on one.

Children are spread over all shards. A run that makes 40 hops a second shows 40 of its thousands of ties in each measurement, and different ones the next time. The search joined
those pairs, forecast that nothing would cross any more, and did so again two seconds later. The slower the run, the less it showed, so it never got out.

| tried | 12 nodes | 50 nodes |
| --- | --- | --- |
| As it was | 85 s | 1,162 s |
| Also weigh all shards on one node | gathered after 16 s | 1,162 s: the chance pairs still seemed cheaper |
| That, and a receiver is listed only once it has had a second batch (`TrafficCounter`) | 4 s | 3 s |

Batches for receivers that are not listed still count as crossing, and only gathering everything is forecast to end them. At 10 ms a shard, that is never worth it for more
than about 900 shards, so such a run stays slow on more than 150 nodes (reasoning only). It would need children to start near their parents.

### On real nodes that was not enough

We then ran a like audit (seed 9103, 50 nodes on six cores of a machine whose load was 95 to 160), and logged each forecast. No ring gathered. Each seemed to need two to four cores, though all the workers
together got one. The times are wall times, which an overloaded machine stretches fourfold, and waits for a worker doubled that.

| added | what the forecasts showed | a ring of 57 results, about 90 s after its submission |
| --- | --- | --- |
| nothing | all on one node would take 1.5 to 6 times as long | 9 |
| A wait to be woken counts only if another run has a worker (`Contention`) | 1.1 to 3 times | 9 |
| Time that goes on taking in packets, about two thirds, is forecast to end with the gathering | The rings gathered. While their node restored them they showed no ties, and were spread again. | not seen |
| No search for 10 s after that, and chance batches tie a shard to its node | Shards that happened to be silent were still moved away. | 54 |
| Those ties are the node's mean, and spreading relieves nothing of the taking in | They stayed. | 30 |

The last column mostly shows the machine's load, which we could not hold still: the rings took 35 to 65 s to gather. Each was run once. Time in which a worker has
been put off its core by the system still counts as load, as it must where another process makes a node slow.

## What a restart forgot

Another audit saw no run finish in 145 s of faults, four of which restarted every node. Most of that time went on starting twelve JVMs on an overloaded machine. But a like audit,
with the engine's log on, showed what became of the rest. The new leader takes every node to be live until it joins again. As each did, its old shards were dealt among the others, most of which were
just as dead, and so were dealt again: up to eight rounds, one with 64 of the 66 shards. The rings came out shuffled, and needed 10 s to gather again. Gathered and warm, one of them saved 140 results in about 10 s.

A node that joins while its former self still owns shards now takes them back (`RestartTest`). A node that is lost alone is suspected long before it can restart, so its shards still replay side by side.

## Why it is longer

Placement has about 1,270 lines, against 739 at `bc2a405`, because it now also lends tasks (131 lines), chooses successors, tells a slow node from a heavy shard (153), and prices each move in a search (about 600) where
three sets of thresholds used to do. It would be shorter if children started near their parents, since chance ties, the share of time spent on packets and the forecast of everything on one node could then go (reasoning only).
