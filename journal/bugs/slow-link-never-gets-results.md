# A client on a slow link gave up on results that were arriving

**Found by** an independent review.

**How it showed.** At 10 Mbit/s, `idem results --out` delivered none of four results of 34 MB.

**Cause.** Each transfer had a minute and a second for each MiB, whether or not it was moving, and four shared the link.

**Fix.** That time now begins again whenever a piece of the fetch arrives, or one that it is queued behind, and for a submission whenever a disk takes a piece.
Left: a slow link still fetches some pieces twice.

**Test.** `SlowTransferTest`.

**Cost.** None.
