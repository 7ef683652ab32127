# Surplus copies are never dropped

This bug is open.

**Found by** a tester of the operator's tools.

**How it showed.** A result that was copied while one of its holders was away still has four copies when that is back. Uploads that stall leave a fourth too: a run of 400 results on busy cores, with no fault, had 1,582 copies in place of 1,200.

**Cause.** Repair only adds holders, and collects only the blobs that nothing names.

**Why it is not fixed.** To delete a copy of a saved result is safe only if three others are sound at that moment, and stay so. A leader that was deposed or restored from a backup, a drain that has counted the copy, and two deletions that each count on the other's copy would all have to be ruled out. A mistake would lose results, where the bug only wastes room, so it was not tried. Repair [no longer fills a disk](a-pause-fills-the-disks-for-good.md) with such copies.

**Test.** `RepairerTest.aFourthCopyGoesOnceTheHolderThatWasAwayIsBack`, which is expected to fail.
