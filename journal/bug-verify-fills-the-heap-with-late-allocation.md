# `verify` of a stopped run still starts too much work, if that takes its memory late

**This bug is open.** It gives no wrong result, but a true record is not confirmed.

**Found by** a tester of [the fix for work that takes its memory at once](bug-verify-of-a-stopped-run-fills-the-heap.md).

**How it shows.** Tasks that compute for seconds before they allocate were all started, and `verify` ran out of a heap in which the whole run fits. By reading, endless objects that hold over a quarter of the heap keep it waiting instead.

**Cause.** The reference can't take a carrier from a thread that computes, so it adds carriers, and judges the room for that by the heap as it is.

**A way to fix it.** After a lack of memory, check again without adding carriers. That has not been tried.

**Test.** `TrueRecordsTest.norAreThoseThatTakeTheirMemoryLate`, which is expected to fail. The wait has no test.
