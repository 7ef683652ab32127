# `verify` blamed the caller of the object that replied otherwise

**Found by.** An independent review.

**How it showed.** One of three contracts replied otherwise. `verify` named the portfolio that had asked them, and called the contract "downstream".

**Cause.** It followed differences only along calls.

**Fix.** `Suspects` traces every object that differs, in the one extra run that it made before. An object whose requests all arrived the same
can't have got the difference from a caller, so its edges are replaced by ones from the suspects that replied to it.

**What the record can't tell.** A sample is taken as a request begins. A differing reply to request 1, and a differing argument in request 2, leave
the same samples in both objects. We considered Lamport clocks in the reference, to order the suspects causally, but they don't separate those two cases either.
So `verify` lists the other candidates, and says "all downstream" only when there is none.

**Test.** `DifferingReplyTest`.
