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
