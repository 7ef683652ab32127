# Arrays in requests take several times their size

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** With no fault, `transpose` ran out of memory with a state of a sixteenth of each heap.

**Cause.** A node has each block about six times while it is on its way, and the backlog counts one of those.

**A way to fix it.** Count every copy in the backlog, and make fewer.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
