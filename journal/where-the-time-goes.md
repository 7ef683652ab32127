# Where the time goes

**Problem.** The trace shows what the last machine of each moment did, and nothing of the others. So it could not say whether a run waits because all machines are full, or because a few are late.

**Method.** Each node logs when its last object of each class has passed each key, when each future's value came, and what its workers did or waited for (`trace/Timeline`). The harness adds the kernel's counts for each thread.
`bench/machines/table` prints what follows, and [its README](../bench/machines/README.md#where-the-time-goes) says how each figure is counted. Each table is one run. The machines' clocks agree only within tens of milliseconds.
