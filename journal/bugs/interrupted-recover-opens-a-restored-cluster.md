# An interrupted `recover` left a restored cluster serving its older state

**Found by** a tester of restores.

**How it shows.** The data folders of three voters are restored, and `idem cluster recover` gets SIGTERM just after they have elected a leader. The window is short, and the tester aimed at it.
Ten seconds later, a client with another copy of the cluster's folder is served the older state with no warning, and its new run gets the number of a lost run. That happened in 2 tries of 2. When `recover` ran to its end, no number was given again.
[The manual](../../docs/recovery.md) promises that the cluster serves nobody until the recovery, and that a recovery skips 1,000 numbers.

**Cause.** Only the lack of a leader kept clients out, and a recovery needs a leader. `AcceptRestore` allowed the election, and nothing closed the group again. So clients were also served during a recovery that ran to its end.

**Fix.** Before a leader answers anything, it reads the notes of progress of a majority (`VoterNotes`). If its ledger lacks one, or a node has had an `AcceptRestore`, it commits `WentBack`. That holds clients, the queue, the retention rule and the
collection of garbage back until `EndRecovery`, under any leader and across restarts. The next recovery keeps such a group.

A note is now a whole watermark, with its leader's draw. By reasoning, a position would not do: if the power failed between the election and `WentBack`, the logs would end in a later term than the notes, and pass for complete.

**Test.** `ProgressNotesTest.aRecoveryThatIsInterruptedLeavesThemClosedEvenAfterARestart` fails without the fix.

**Cost.** One more round trip after each election. The log has a new entry, the roster a new field, and the protocol a new request.
