# Children that had been let go filled the heap

**Fixed for what a child holds itself.** Chains of children have [a page of their own](kept-children-go-one-level-a-commit.md).

**Found by** a tester of the core.

**How it showed.** One object used 3,000 children, one at a time, each with a table of 512 KB in a field. The reference did that in 64 MiB, and a node of 256 MiB ran out.

**Cause.** A child goes only after a commit, and until then counted as 1,500 bytes, whatever it held.

**Fix.** A child is weighed when its turn ends between requests (`ChildMemory`, `Scale`). What it has gained counts twice in the backlog, since one image will hold it too, until a checkpoint that has seen it is committed.
Shared values and constants are left out. A small state is told by a walk that needs no table. A large one is weighed less often the more references it has, and any child the older it is.

Counting what the thread allocates would have been cheaper, but takes garbage for state, and differs from one run of a seed to the next.

**Test.** `OpenMemoryBugsTest.whatChildrenKeptIsCountedUntilTheyAreCollected` and the case after it.

**Cost.** Each child is walked at least once. Where children gain a sixteenth of the heap, an epoch is called for, even if they all stay alive. A restored child counts as new once.
