# Half-done tasks fill a smaller heap before they can be dropped

**This bug is open.** No fix was tried, for lack of time.

**Found by** a tester of [the fix for half-done tasks](half-done-tasks-fail-a-run.md).

**How it showed.** Twenty awaited tasks of 15 MiB were half done on a worker of 1 GiB. When it was drained or removed, the run failed for memory on the server of 256 MiB, where it finishes if it begins there.

**Cause.** `TaskImage` decodes the frames of every half-done task, and `TaskSharing` drops them only before the shard's first slice. A heap that the restore itself fills is not excused either.
A fix would have to skip those frames while it reads the image, and excuse the first try.

**Test.** `ParkedTasksTest.theirProgressTakesNoRoomDuringThatRestore` is expected to fail. The node holds 12.8 MB, where 6.3 are allowed.

## Large arguments
A half-done task drops an argument of over 4 MiB, and so can't be begun again. That is open as `tasks-with-large-arguments-stay-half-done`, and `ParkedTasksTest.soAreThoseWithLargeArguments` is expected to fail.

With a limit of 16 MiB the test passed. That was undone: a task has its own copy of its argument, so keeping the original too could fail a run that fits today.
