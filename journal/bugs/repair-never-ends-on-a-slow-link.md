# Repair never copied a large blob over a slow link

**Found by** an independent review, by reading.

**How it showed.** A holder gave a chunk of 8 MiB at 0.5 MiB/s. No copy was ever made.

**Cause.** The disk that fetched it gave up after 5 s and one more for each MB, and began again from the first byte.

**Fix.** It gives up only if nothing has come for that long. When the leader asks again, it is answered by the copy that is under way.

**Test.** `RepairerTest.aCopyOverASlowLinkGoesOnWhilePiecesCome` fails without the fix.
`OldBugsTest.repairsThatAllShareANarrowWindow` puts an earlier bug back, which this fix hides. It now puts the fixed time back too, in both of its patched runs.

## Each piece still had to come in time

**Cause.** A piece of 1 MiB had 6 s, which takes 170 KB/s.

**A first attempt** doubled that time whenever it ran out. The bug's test passed, but three node processes that shared 100 KB/s made no copy in 330 s. The holder's probes waited behind the piece, it was suspected after 8 s, and the repair began again.

**Fix.** A repair asks for 16 KiB first. That doubles while a piece takes under a second, and halves if one takes over two (`FetchWindow`). It also waits up to 30 s for a live holder that has yet to answer.

| what three processes share | time to copy two results of 1.1 MB, one run each |
| --- | --- |
| 100 KB/s, before | no copy in 330 s |
| 100 KB/s | 33 s |
| 30 KB/s | 130 s |
| 100 MB/s | 3 s |

**Tests.** `RepairerTest.soDoesOneWhosePieceTakesEightSeconds` failed before the fix. `noPieceOfACopyHoldsASlowLinkForLong` needs the new field, so only the processes showed that part failing.
This fix also hid the bug that `OldBugsTest.repairsThatAllShareANarrowWindow` plants, so both of its patched runs now take it out too.

**Cost.** A field in a read. After 6 s without a fetch, a repair takes up to six more round trips. A live holder whose reads hang can keep other repairs waiting for 30 s, not 6. Puts and other fetches still move 1 MiB at a time.
