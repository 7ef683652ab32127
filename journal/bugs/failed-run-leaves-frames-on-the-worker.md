# A run that failed while it was being suspended left its frames on the worker

**Found by** an independent review.

**How it showed.** After a run had filled the heap in a deep recursion, the next run on that node resumed the dead run's frames, and saved their exception.

**Cause.** Nothing reset the thread's `Strand` when saving frames ran out of memory.

**Fix.** As for [the pin](stack-overflow-pins-the-worker.md): each slice begins and ends by clearing the strand. That covers
borrowed tasks, a resume point that can't be found, and a half-poured stack. The strand also lets go of arrays of more than 4,096 slots,
which it used to keep for the life of the node.

**Test.** `MishapsTest.framesThatAnEarlierRunLeftAreForgotten`.

**Cost.** A very deep stack grows those arrays again in each slice in which it is suspended; not measured.
