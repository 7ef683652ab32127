# Balancing by measurement

**Problem.** The main job is a pipeline two periods deep, so it goes at the pace of its busiest node. On 55 one-core VMs
the first `evening` took 89 s, though each worker thread had used only 30 s. In most epochs some node was busy all the
time, and the average one about two thirds of it.

All figures are single runs on shared VMs, whose traffic goes through tunnels that use the same core. "The short night"
is `night` with a ninth of its policies, regions, books and events: on 64 nodes each has the work that it would have on 600.

**First wrong guess: the load is uneven, so move shards often.** The first balancer averaged each shard's busy time over
two epochs and moved 15 to 40 of 423 shards after nearly every one. An epoch of `evening` is two periods, so a sample
mostly shows where the bursts fell. On 8 nodes, the epochs after a move fell from 98% busy to as little as 26%.
Now the balancer measures how badly it predicted the last sample, and moves only for a gain well above that.

**Second wrong guess: machines have a speed.** The same loop, run on all 64 for 30 s, took 13 µs at the tenth percentile,
14 at the median, 18 at the ninetieth and 25 at the ninety-ninth. Slow spells came and went, and lasted 10 s or more. So a
node's speed is estimated every epoch, from what its shards' requests cost against what they usually cost.

**Third wrong guess: speed and cost can be told apart from the start.** Taking the typical shard's cost as the prior gave
nodes with collectors a slowness of 4, and drained them for good. Now everyone starts at 1, a slowness that lasts is
gradually taken as the shards' own cost, and a fast spell earns no extra work.

| the short night, 64 nodes | links | seconds |
| --- | --- | --- |
| speeds from the prior | as they are | 73.6 |
| the same, older work first (`Waves`) | as they are | 72.8 |
| never moved | 2 ms + 3 ms jitter | 112.4 |
| as it is now | 2 ms + 3 ms jitter | 82.3 |
| nearly as it is now, under ten standard faults | 2 ms + 3 ms jitter | 99.9 |

In that last run the longest wait between two results was 2.5 s. Its kills did not drop unsynced writes, and its faults
began 3 s after submission, which is before the first result. Every run gave the same receipt.

**What did not show a gain.** Results came in pairs: two periods shared each core, ended together, and left the cluster
idle while both travelled. `Waves` has a node finish the older first. The gaps between results became even, but the time
did not change beyond the noise, because slow nodes set the pace. `Rota`, which serves light shards first, was never
measured alone. Both are kept on reasoning, and are the first things to remove if a fair test finds nothing.

**The JIT.** C2 took 6 to 8 s of each node's core. Thresholds 8 times as high cut that from 5.6 s to 2.0 s, but the
network thread and the worker ran longer in slower code, and the node's total fell only from 36.8 s to 36.3 s.

**Checkpoints' pace**, until [it was measured directly](small-machines.md). Most of an `evening` checkpoint is queued assessments: 330 MB an epoch. The rest between epochs is
now 20 times their estimated cost, storing included, but no longer than gives the busiest shard 1.5 s to replay.

**What is left.** The busiest node is still at about 0.9 and the mean at 0.57, and 20 to 30 of 482 shards move in every epoch. The
spells are about as short as the balancer's reaction. Going further needs a deeper pipeline, which the job forbids, or
running the slowest shards twice and taking the first answer, which determinism would allow.

**Not done on purpose.** The model's sampling loop can be written in blocks that the JIT vectorises, with the same bits and
about twice as fast ([though not everywhere](small-machines.md#wrong-guesses)). The peers and the plain loop don't do that, so it would measure the model and not the runtime.
