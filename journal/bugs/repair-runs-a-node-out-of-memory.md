# Repair filled a returning node's heap, and another run failed

**Found by** a tester of the operator's tools.

**How it showed.** A node of 400 MB returned to a cluster that had saved 32 results of 30 MB meanwhile. Within 5 s a tiny run failed for good, as having run that node out of memory.

**Cause.** A repair has its whole blob in the heap until it is written, but was charged only for one piece on the wire. So 16 or more of any size ran at once.

**Fix.** A node's repairs hold at most 16 MiB of blobs between them, from before the fetch until after the write. A larger blob goes alone, as it does when a run saves or fetches it.

**Test.** `RepairerTest.aNodeHasOneLargeRepairInItsHeapAtATime`. The new bound hid the bug that `OldBugsTest.repairsThatAllShareANarrowWindow` plants. That test now lifts the bound, and,
as a second reader asked, also checks that the schedule passes with only the bound lifted.

**Cost.** A node fetches and syncs large copies one after another, so their repair is slower, and small ones wait behind each. That was not measured.
