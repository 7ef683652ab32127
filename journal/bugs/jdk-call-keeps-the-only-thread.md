# A method of the JDK kept a node's only thread from other runs

**Found by** those who studied [nodes that half work](../nodes-that-half-work.md).

**How it showed.** Beside a run whose regular expression backtracked for ever, another run on a node of one core saved nothing.

**Cause.** The JDK's methods have no polls, so the slice never ended, and all runs share the node's threads.

**Fix.** When a task has kept a thread for a second while another run's task waits, `FairPool` adds a spare thread until that task ends, as it does for one that waits for input.

**Test.** `StuckThreadTest.aNeighbourGetsATurnThoughNobodyCancelsTheRun`.

**Cost.** A node may then have more busy threads than cores. Each slice is entered in a set and taken out again.
