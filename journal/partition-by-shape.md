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
