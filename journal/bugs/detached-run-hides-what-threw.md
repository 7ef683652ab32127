# No command said what had thrown in a run that was not waited for

**Found by** a tester of the clients and the operator's tools.

**How it showed.** After `submit --detach`, a request that divided by zero into an unread future left a wrong total, and every command said that all was well.

**Cause.** Only the summary of a command that waits read that part of the outcome. It is a neighbour of [an earlier bug](unread-failure-is-done.md).

**Fix.** `results`, also with `--data`, `status RUN`, the dashboard and `verify` give the same warning, and `threw` and `warnings` in JSON.

**Test.** `LocalFolderTest.everyCommandThatShowsAFinishedRunSaysWhatThrew`.

**Cost.** `results` fetches a finished run's outcome, if a disk that holds it is up.
