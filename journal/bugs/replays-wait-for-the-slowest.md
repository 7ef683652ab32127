# A recovered shard's results wait for the slowest replay

**This is open.** It is what [taints](../tainted-results.md) left of [two](long-call-stops-all-saves-after-a-kill.md) [bugs](overloaded-replays-never-catch-up.md) that stopped all of a run's saves. No result is wrong or lost.

**Found by** us, as the rest of those.

**How it shows.** One replay can't be checked, since its witness is in a call that can't be paused, or since it is lost again before each checkpoint. Results that no recovered shard has influenced are saved. Those of any recovered shard wait, even of one that has nothing to do with that replay.

**Cause.** A taint says that some recovery has influenced a result, and the gate opens for all recoveries at once.

**Why it stays.** A replay's own results must wait for its witnesses, and a shard's inboxes can't be read while its thread is in the call. To free an unrelated replay, the coordinator would have to know that no trace of it has passed through a shard that is lost too, which that shard can't say.
[The designs](../tainted-results.md#not-built) for both were weighed, and each is either partial or loses the long call's work.

**Test.** `LongCallTest.thoseOfAReplayAreSavedOnceItsCallerHasSentTheSameAgain` and `WithheldResultsTest.soAreThoseOfAShardThatWasRecoveredOnceMeanwhile` are expected to fail.
