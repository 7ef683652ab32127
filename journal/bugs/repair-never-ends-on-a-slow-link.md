# Repair never copied a large blob over a slow link

**Found by** an independent review, by reading.

**How it showed.** A holder gave a chunk of 8 MiB at 0.5 MiB/s. No copy was ever made.

**Cause.** The disk that fetched it gave up after 5 s and one more for each MB, and began again from the first byte.

**Fix.** It gives up only if nothing has come for that long. When the leader asks again, it is answered by the copy that is under way.

**What stays, by reasoning.** Each piece of 1 MiB must still come in that time, which takes up to 170 KB/s.

**Test.** `RepairerTest.aCopyOverASlowLinkGoesOnWhilePiecesCome` fails without the fix.
`OldBugsTest.repairsThatAllShareANarrowWindow` puts an earlier bug back, which this fix hides. It now puts the fixed time back too, in both of its patched runs.

**Cost.** None.

**Open** as `repair-never-ends-on-a-slow-link`. `RepairerTest.soDoesOneWhosePieceTakesEightSeconds` is expected to fail.
