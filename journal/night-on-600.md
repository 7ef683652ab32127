# The main job on 600 machines

**Problem.** [Runs on 64 machines](what-a-hop-waits-for.md) predict that `night` has gone from 92.8 s to about 50. They can't show what grows with the machines: the start, the group's 400 senders,
the tree that hands out each index, and the slowest of 600.

## First series
**Question.** At `b606e34e`, which of those is now the largest part of the path, without faults and under the standard ones?
Only 500 machines could be had, so the whole of `night` ran on 499 and a client.

Each row is one run, and gave the right bytes. The first fault came 8 s after the submission, and five struck before the end.

| | seconds | first result | result 50 | result 100 | result 200 | result 300 |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 45.1 | 8.3 | 18.3 | 22.9 | 32.3 | 39.4 |
| the standard faults | 54.1 | | | | | |

A typical node was idle for 40% of the calm run, so at this size the run waits for its tail, and not for its CPU as on 64 machines. Of the path's 41 s:

| seconds | what |
| --- | --- |
| 22 | Hops. Fifteen of 0.2 to 0.4 s made 4.7 s, and gathering the group's frames at corners 2.8 s. |
| 7, partly those hops | One machine, from which its host stole 39% of the time. About 20 had 13% or more stolen, and the path went through those. |
| 3 | The first three periods' tasks on one node, while its compilers were busy. |
| 1.5 | Placing the shards, and the catalogue's first read. |

The longest waits were 2.6 and 2.0 s after the cut, and 5.2 s after the group's node was killed. [The slowest machine](the-slowest-machine.md) has the remedies.

## Second series
**Question.** On 200 machines, a third of `night` now takes 28.6 s under the standard faults. Does the whole of it keep that time on 499, in the worst of three runs and with a fresh seed? And what does `flood` take there?

**It does not.** [The figures](earlier-figures.md#on-499-machines) are from `98ac80df`. The fresh seed was 770119, and its bytes are those of a separate loop in C, which also gives `medium`'s recorded hash.

| seconds | the run | accepted | result 50 | result 300 | `network` and `approach` | `core` | `failover` | `fetch` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 1 | 34.0 | 3.7 | 10.5 | 28.0 | 14.1 | 5.6 | 1.0 | |
| the fresh seed | 48.9 | 3.9 | 12.3 | 31.7 | 18.9 | 8.6 | 6.7 | |
| seed 1 | 54.2 | 2.7 | 10.1 | 29.5 | 16.4 | 5.7 | 3.5 | 15.2 |
| `flood`, no faults | 40.7 | 2.3 | 8.1 | 33.7 | 19.5 | 5.3 | 1.0 | |

## The next bottlenecks
1. **The cut,** from 34.5 to 42.5 s. Its verdict took 2.1 and 2.6 s. In the third run one shard's fetch then took 14.5 s, and so ended 9 s after the cut did. We infer that all its checkpoint's holders were cut off; the nodes' logs were not kept.
   A fetch never asked a holder again while its first question was open, and one that is sent into a cut is lost. It now does so once the holder is live again. A test shows that delay, but not that it was this one.
   That run's client had not exited 8 s after the last result, when its limit stopped it, though the run had finished a few seconds later. [Faults probably put off the finding of the end](before-and-after-a-run.md#the-end). The second run also lost the group's node, which took 3.6 s to replace.
2. **Hops,** which are about half of the rest. Each run had about eight of 0.3 to 0.4 s, whose [cause is not known](the-slowest-machine.md#second-series).
3. **The start.** Acceptance took up to 1.7 s longer than on 200 machines, and the first periods' tasks still take 1 to 2 s in cold code.
4. `flood` had a failover though no fault was injected.

No run was without [the relief of bottlenecks](the-slowest-machine.md#relieving-a-bottleneck). Apart from that fetch, the worst ordinary node was 2.1 to 4.3 s of the path, against 4.5 and 6.9 s in the first series.

## Third series
**Question.** The start is quicker, repairs reach the leader in batches, and spot checks keep off the hubs' machines. What does `night` now take at its full size, which no smaller cluster can show?

**It took 46.8, 42.8 and 33.6 s** on 499 machines at `5ea0324b`, so the target is missed. 600 were again not to be had. `b6d3a6d5` took 92.5 s on the same ones. [The manual](earlier-figures.md#night-on-499-machines) has the other figures.

| seconds of the path | first | fresh seed | third |
| --- | --- | --- | --- |
| on the network, and on the way to a corner | 15.0 | 15.1 | 15.4 |
| waiting for a core | 11.3 | 8.3 | 6.0 |
| objects running | 4.8 | 4.8 | 3.6 |
| failovers | 4.7 | 3.0 | 1.3 |
| all | 43.9 | 39.3 | 31.0 |

`flood` took 36.7 s with no faults and next to no arithmetic, so the next bottleneck is still each period's round of hops, and then the cores that it waits for. The cut costs the runs that last long enough to meet it another 4 to 8 s.
The longer run that meets all six faults, and the two rows for a ninth on 64 machines, were not run.
