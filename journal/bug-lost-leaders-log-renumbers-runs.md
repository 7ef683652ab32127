# A dead leader's uncommitted entries renumbered saved runs

**Found by.** An independent review.

**How it showed.** A leader logged some submissions, could not commit them, and died. The next leader accepted them in another
order. With all three disks named, `idem results N --data` gave another run's results, and `cluster recover` made that permanent.

**Cause.** `SeatArchive` replays a whole log, and kept the numbers that its tail gave out. A merge took the highest number of any
source, and a tail's end outranked a committed one.

**Fix.** A tail vouches for a run's number only if it also shows that a coordinator placed the run, which happens only after the
submission has been committed. Any other run has no number there, so it takes the one in an index or a snapshot, or else a new one
after the thousand that a recovery skips. A tail's `Finish` is marked as unconfirmed, and yields to a committed end with as many
results. Neither needs a new field, so the index keeps its encoding.

**Test.** `UncommittedTailTest`. Its cases of numbers and of ends fail without the fix.

**Cost.** A run that was accepted, but was never placed and reached no index, gets a new number in a recovery. It has saved
nothing. A submission that was never accepted may still be listed, as a failed run with a new number.
