# Tasks that a checkpoint had half done filled the heap again

**Found by** a tester of the fix for [awaited tasks that all ran at once](passed-on-tasks-all-run-at-once.md).

**How it showed.** Twenty tasks worked on 5 MiB each, and then on 100. With no fault, the run failed for memory in three tries of five, though the tasks fit one at a time.

**Cause.** The checkpoint to which the run went back had all twenty half done, so running them in turn freed nothing. There were two more mistakes of that kind. Tasks that were restored half done did not count
as running side by side until one gave way. And a task that nobody awaited kept its memory while an awaited one went first, which never counted, and happened in turn too.

**Fix.** A task is a pure function of its argument, so it can be begun again. A half-done task now keeps that argument, and an image has it where it has that of any unfinished task. It used to leave that place empty, and the layout is the same.

- After a heap has filled, the shards that start there drop the progress of all tasks but the awaited one that runs next (`TaskSharing`).
- Two commits later they no longer do (`MemoryHistory`), or frequent restores could keep long tasks from ever ending. Restored tasks then count as side by side, so a full heap costs one more restore.
- In turn, a task that nobody awaits drops its progress when another goes first (`TaskRunner`).

**Test.** The three cases of `ParkedTasksTest` fail without the fix. In the first the node holds 12.8 MB, where 6.3 are allowed. `HalfDoneTasksTest` is the tester's case on a real node, and
showed the bug only at times. With 60 passes over the large table in place of 10, that program failed twice of two without the fix, and finished twice of two with it.

**Cost.** A half-done task's argument stays in the heap and in checkpoints. One of over 4 MiB is still dropped, since keeping it could fail a run that fits, so such a task is not begun again.
The work on the dropped tasks is done twice.

**That was not enough.** On cores that were overloaded severalfold, `HalfDoneTasksTest` still failed in three runs of eleven, at least twice after the run had gone back to its checkpoint.
In the one failure whose log was kept, the node restarted for its full heap, and stopped the run 7 s after it had joined again. So the restore itself may fill the heap, before any task is dropped. That was not confirmed, but [checkpoints now leave such tasks out](half-done-tasks-overflow-the-restore.md).
