# After `remove --lost`, commands still asked for a recovery

**Found by** a tester of the store.

**How it showed.** A disk returned with a forgotten run, died, and was removed with `--lost`. Until the next election, `results` exited with 1 and asked for a recovery, which did not help.

**Cause.** The leader kept each node's last report for its whole term, and counted those of removed and forgotten nodes too.

**Fix.** It leaves those out.

**Test.** `TrueRecoveryTest.aDiskThatHasBeenRemovedNoLongerAsksForARecovery`, which fails without the fix.

**Cost.** None.
