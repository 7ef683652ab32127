# Chains of children were collected at one level a commit

**Found by** a tester of the core, with [children that had been let go](dead-childrens-state-fills-the-heap.md).

**How it showed.** A parent used 600 chains of 31 children, one chain at a time. Each child kept the next in a field. Thousands of them piled up, and no backlog counted them.

**Cause.** A child was let go only after a committed checkpoint in which its parent had no reference to it, or was gone. A dead child still had one until it had retired, so each link cost a commit.

**Fix.** A child that retires has sent all that it will in any replay. If one of its channels stands where it did in the committed checkpoint, no replay writes to it. And if the receiver's committed checkpoint has all those words,
no log repeats them. Those are the two conditions on which a channel has always been forgotten, so `Sweeper` now forgets such a channel to a child at once, and any other at the next commit. The chain then goes at one message a link.

**Test.** `OpenMemoryBugsTest.childrenThatDeadChildrenKeptAreCountedToo` failed before. `LineagesTest` lets go of chains while requests are on their way down, under faults. A third of its schedules fail if a retired child's
channels are forgotten without those conditions.

**Cost.** Two numbers for each outbox. A run does not end while a chain is being collected, so those notes don't linger, and take about as long as a request down the chain did. On ten simulated machines, a run that dropped a chain of
1,000 just before its end took 4.2 s instead of 3.1. No format changes.
