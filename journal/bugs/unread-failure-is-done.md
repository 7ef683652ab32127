# A request that threw into a future that nobody read was never reported

**Found by** an independent review.

**How it showed.** A claim divided by zero, and the run was "done" with a wrong total and no word of it.

**Cause.** An outcome knew only of halted and waiting objects.

**Fix.** Both executors count the requests and tasks that threw, and keep the first: that of the object with the lowest id (`Thrown`). The summary
prints a warning with its method, line and message, and `--json` has `threw` and `warnings`. The run still succeeds, since a program may catch
failures on purpose. A task has no line, since it may have run on another node. One that threw is never checkpointed as not begun, so it is counted once.
Every simulated schedule compares this with the reference.

**Test.** `SameReportTest.requestsAndTasksThatThrewAreCountedThoughNobodyReadsTheirFutures`, and `OutcomeCollectorTest.whatThrewIsKeptInAStoredOutcome`.

**Cost.** A stored outcome has one more field. `StoredOutcome` reads those of earlier builds, which can't read the new ones. Each request that throws has its stack trace looked at; not measured.
