# The main job on 600 machines

**Problem.** [Runs on 64 machines](what-a-hop-waits-for.md) predict that `night` has gone from 92.8 s to about 50. They can't show what grows with the machines: the start, the group's 400 senders,
the tree that hands out each index, and the slowest of 600.

## First series
**Question.** At `b606e34e`, which of those is now the largest part of the path, without faults and under the standard ones?
Only 500 machines could be had, so the whole of `night` ran on 499 and a client.
