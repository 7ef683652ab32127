# A restored task's future was never forgotten

**Found by** an independent review, by reading.

**How it showed.** Only in the test. It leaks one future.

**Cause.** A replay can be sent a task's future before it has passed that on, and then has a second cell for it. A checkpoint kept the task as not begun, and the second cell as having no call open.
The restore overwrote the task's count of open calls with that, so the reply left it at -1.

**Fix.** A cell that has a restored task keeps the task's count.

**Test.** `FutureTableTest.aTaskThatIsRestoredBesideASecondCellIsForgottenInTheEnd`.

**Cost.** None.
