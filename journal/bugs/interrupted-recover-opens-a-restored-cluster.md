# An interrupted `recover` leaves a restored cluster serving its older state

**This bug is open.** It gives wrong answers. No fix has been tried yet.

**Found by** a tester of restores.

**How it shows.** The data folders of three voters are restored, and `idem cluster recover` gets SIGTERM just after they have elected a leader. The window is short, and the tester aimed at it.
Ten seconds later, a client with another copy of the cluster's folder is served the older state with no warning, and its new run gets the number of a lost run. That happened in 2 tries of 2. When `recover` ran to its end, no number was given again.
[The manual](../../docs/recovery.md) promises that the cluster serves nobody until the recovery, and that a recovery skips 1,000 numbers.

**Cause.** `Recovery.carryOut` sends `AcceptRestore`, which opens the group to clients before `SkipRuns` and `EndRecovery`, and nothing closes it again. [An earlier entry](too-many-stale-disks.md) admits a window of seconds, but it can last.

**Workaround.** Run `idem cluster recover` again before clients return.

**Test.** None yet.
