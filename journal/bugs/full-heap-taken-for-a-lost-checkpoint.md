# A fetch that ran out of memory was taken for a lost checkpoint

**Found by** an independent review, by reading.

**How it showed.** Only in the test. The whole run would have started again from the beginning.

**Cause.** `Launcher` took any failed fetch for a loss.

**Fix.** The host reports that it is out of memory, as it would have a moment later, in the restore.

**Test.** `LauncherTest.oneThatDoesNotFitIsNotLost`.

**Cost.** None.
