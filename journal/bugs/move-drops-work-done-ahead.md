# A move drops the tasks that a shard has run ahead

**The work is no longer dropped.** What seemed to be left was noise, and [does not show when the lender moves](../tests-that-decide.md).

**Found by** an independent review, which saw that `TasksTest` ran without the shortcuts that every real node takes.

**How it showed.** With shortcuts and lending, a stall of 750 ms ends the run 460 ms later, where the test allows 170. It ends after 4.14 s, against 3.97 s without lending.

**Cause.** The placer gathers this run in every variant, with a stall or without. Without shortcuts it moves the two light shards to the one with the tasks. With them it moves that one, just as
the stall ends. Tasks that could be lent don't count as their shard's load, so the two choices look alike. And a task that finished before anybody waited for it is
[checkpointed as if it had not begun](../lending-tasks.md#arguments-in-place-of-results), so the new owner computes what was done during the stall again. The moves were seen; that last step is by reading.

**Fix.** Once a shard is named for a move, its images hold every result, and the work that its last image left out counts towards taking an interim one (`TaskQueue.setMoving`, `PreCopier.isDue`).

**Test.** Every scripted case of `TasksTest` runs with shortcuts too, at the same limits. `norOneThatTakesShortcuts` now passes. So does the case with shortcuts and no lending, which lost 638 ms without the fix once tasks' timing had changed.

**What seemed to be left** was called `moving-lender-loses-a-stall`. The case that lends and takes shortcuts lost 750 to 830 ms, although the new owner was seen to start with 16 finished tasks, and none to do again.
When the move was named, the stalled run had finished 34 tasks and the calm one 42, and its move took 300 ms against 100.

Later the test's own schedule lost only 59 ms, and passed. Over twenty seeds the stalled run ended from 352 ms sooner to 566 ms later than the calm one, and without shortcuts from 437 sooner to 644 later.
Adding a second to the price of moving a shard that has tasks changed none of those forty figures. So that price is not the remedy, and the loss does not depend on shortcuts.

**Without a move there is no loss.** We then logged every move in 100 seeds. The lender moved in one of them, which ended 342 ms later. In the seeds 21 to 100 it never moved, and the stalled run ended from 760 ms sooner to 689 ms later than the calm one.
The mean was 5 ms sooner. So one pair of schedules differs by as much as the whole stall, either way, and with no move. That this comes of how the last loans fall is reasoning.

`TasksTest.aNodeThatLendsAndTakesShortcutsWorksAheadToo` therefore holds the mean of the seeds 1 to 20 to the limits that the one schedule had. A second reader noted that this hardly tests a move.
So `soDoesALenderThatIsDrainedMeanwhile` drains the lender's node in the middle of the stall, and holds that mean to the same limits. It passes, but in at least one of its runs the lender had not moved by the end, so the bug stays open. The case that lends without shortcuts still judges one schedule, and a change of timing may fail it.
