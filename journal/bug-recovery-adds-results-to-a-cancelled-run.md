# A recovery adds results to a run that was cancelled before the backup

**This bug is open.** Nothing is lost by it, and the added bytes are the program's own. It breaks the promise that a stopped run never changes.

**Found by** a tester of the control group's fixes. It came with [a fix for a lost result](bug-last-result-of-a-restored-run-is-left-out.md), which is kept since a loss is worse.

**How it shows.** The voters are backed up as soon as `cancel` has returned, and later restored and recovered. The run went from 1,473 results to 1,537. With a backup five seconds later it did not change.

**Cause.** An index hears of a run's end a second late. Until then it can't rule out its unconfirmed results, and a recovery of two histories saves those in any run that has not finished.

**A way to fix it.** Add nothing to a run whose end both histories have. The disks would have to note that before they enter the new era, since their histories can't be told apart afterwards. That has not been tried.

**Test.** `FindingsTest.anEndThatBothHistoriesHaveRulesOutAllOthers`, which is expected to fail.
