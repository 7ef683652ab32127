# The slowest machine of the moment

**Problem.** [The last series](what-a-hop-waits-for.md#what-is-left) left `night` waiting for tasks and for a core on one node after another.

## First series
**Question.** On 64 one-core machines of unequal speed, what does each of these gain alone: compiling the runtime without traps in the warm-up, lending between neighbours in place of the
coordinator's rounds, yielding the core from background tasks, and no moves? And where does each machine's CPU go?

## Second series
**Question.** On 499 machines the run waits for its tail, and on 64 for its CPU. On 200, what do sparing the slowest eighth or third, a shorter timeout for lost segments, and removing `FanIn` take from the tail? And where does the start's time go?
