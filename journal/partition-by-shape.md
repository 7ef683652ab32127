# Shards from the shape of the graph

**Problem.** Objects are placed before anything has run, so the graph is all that is known. It says who can call whom,
but neither how often nor at what cost: `flood` and `night` have the same graph, and very different work.

**Options, by reasoning only.**
- Hashing ids balances well, but sends nearly every request to another shard.
- A general minimum-cut partitioner needs edge weights, which we don't have.
- One list of all objects, cut by estimated weight, has to guess how a collector's work compares with a worker's. If
  the workers turn out to do nearly all of it, the shards that were filled with collectors idle.

**Chosen.** Objects follow their sole sender, and that walk is cut into the wanted number of equal pieces. Hubs go into
extra shards, so that the guess above never affects the balance of the ordinary ones.

**Measured** on `catloss` `medium` (40,000 objects, of which 38,990 are policies). It found the catalogue, the group, the
8 perils and 399 books to be hubs each time, and 161 regions too once a shard was much smaller than a region.

| wanted | shards | policies in an ordinary shard: least, mean, most | time |
| --- | --- | --- | --- |
| 4 | 6 | 9,543, 9,748, 9,987 | 85 ms (the first call) |
| 64 | 84 | 566, 609, 657 | 28 ms |
| 2,400 | 2,970 | 9, 16, 18 | 29 ms |

**Weak.** The weights and thresholds are guesses that no run has tuned. Equal counts are not equal work: where some
workers are called far more than others, only spreading many shards over each core, or moving them, evens it out.

## With the only receiver, on many nodes

**Problem.** Policies lived with their region, so on 600 nodes each node's claims went to about 56 books in every period. A book waits for all its senders, so those
packets are inside the loop and can't wait for company. Assessments come from one sender and wait for no index.

**Chosen.** An object whose only receiver is a merge follows that merge in the walk, and each node starts with a stretch of those shards, with the merge's own in their midst
(`Roles`, `Line`). The senders that they left get shards of their own. On a graph like `night`'s, at 600 nodes, claims then cross between 584 pairs of nodes.

**We expected it to be no worse on a few nodes. It was.** Assessments are larger than claims, and they queue, and so are checkpointed. With few nodes it saves no packets either,
since every node talks to every other anyway. These are single runs of one-core processes on a busy machine, before requests travelled in runs.

| | cut | MB sent | writes | core-seconds |
| --- | --- | --- | --- | --- |
| `medium` on 6 nodes | by sender | 4,440 | 83,500 | 122 |
| | by receiver (`73bb1e2`) | 6,220 | 111,800 | 155 |
| `small` on 10 nodes | by sender | 71 | 12,100 | 25.5 |
| | by receiver | 52 | 7,500 | 26.6 |

So it applies only where two nodes would have fewer than 32 such references between them, which for `night` is from 35 nodes on. `medium` had 1,080 there, and `small` 10; the limit
between them is a guess.
