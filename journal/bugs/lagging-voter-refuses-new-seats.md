# A voter that had missed a change of seats refused the new ones

**Found by** an independent review.

**How it showed.** Three sound voters of five were up and in touch, and elected nobody.

**Cause.** Ratis refuses a candidate that the voter's own configuration does not name.

**Fix.** `Strangers` judges such a candidate, if its own log establishes it. One that is only on its way in is still refused, since no survey could find it once elected. The model of Ratis now has the same rule, and lets only the seats of the new list stand.
Left: if a leader falls within a round trip of a change, the longest log may be on a seat that can't be elected. The group then waits for the missing node, or a recovery.

**Test.** `UnknownCandidatesTest`, on Ratis.

**Cost.** A new kind of call between seats.
