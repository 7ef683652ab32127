# A replayed parent had no credit for its child

**Found by** an independent review.

**How it showed.** In the simulator, one crash made a run stand still eight times. Its answer was right.

**Cause.** The child's credit came again before the parent had replayed the spawn, and was dropped. The child then saw only repeats, and gave no more.

**Fix.** An inbox gives credit again when a repeat begins at the start of its stream, which is the only case in which its sender can
have had no outbox. It also does so when a replay is behind words that once overran their credit, so a replay is never held back short
of what has already come. Keeping the early credit at the sender would have needed a place in its checkpoint, and a way to forget it.

**Test.** `OpenMemoryBugsTest.aParentThatIsReplayedHasCreditForItsChild`.

**Cost.** About one more note for each channel in a replay.
