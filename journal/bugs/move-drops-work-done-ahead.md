# A move drops the tasks that a shard has run ahead

**This has not been mended.** It costs only time.

**Found by** an independent review, which saw that `TasksTest` ran without the shortcuts that every real node takes.

**How it showed.** With shortcuts and lending, a stall of 750 ms ends the run 460 ms later, where the test allows 170. It ends after 4.14 s, against 3.97 s without lending.

**Cause.** The placer gathers this run in every variant, with a stall or without. Without shortcuts it moves the two light shards to the one with the tasks. With them it moves that one, just as
the stall ends. Tasks that could be lent don't count as their shard's load, so the two choices look alike. And a task that finished before anybody waited for it is
[checkpointed as if it had not begun](../lending-tasks.md#arguments-in-place-of-results), so the new owner computes what was done during the stall again. The moves were seen; that last step is by reading.

**What was tried.** Nothing. The price of a move would have to count those tasks.

**Test.** Every scripted case of `TasksTest` now runs with shortcuts too, at the same limits. Two of them are expected to fail, and the others pass.
