# A lost result from before a restored run's checkpoint was not computed again

**Found by** reading, with [the fix that lets a restored run go on](recovery-ends-a-run-whose-results-are-gone.md).

**How it showed.** A running run had saved a result and committed a later checkpoint. After a restore no disk had the result. The recovery left the run to go on, and the result stayed unreachable.

**Cause.** A shard forgets a result once it is saved, so a run that goes on from its checkpoint never publishes it again. The ledger also kept the result's old holders, and so did not know of the loss.

**Fix.** The ledger now takes a recovery's word that a blob has no holder. If that is news about a result which this history had saved, the run goes back to its beginning, in a new attempt (`Recomputation`).
It does so only if its program, initial state and input were found. A second recovery brings no news, and so does not send it back again.

**Test.** `RecomputingTest.aResultFromBeforeTheCheckpointIsComputedAgainToo`, which fails without the fix, and `RecomputationTest.aFurtherRecoveryDoesNotTakeTheRepeatBackToItsBeginning`.

**Cost.** Such a run loses all its progress.
