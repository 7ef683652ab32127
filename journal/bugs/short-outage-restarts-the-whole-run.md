# An outage of 31 s sent a run back to its beginning

**Found by.** An independent review.

**How it showed.** One node and the three that kept its checkpoints were paused for 45 s. Every shard of the run started again,
though no disk had lost anything.

**Cause.** A host took 30 s without a byte for the loss of a checkpoint. The simulator excused any restart after 25 s.

**Fix.** A host reports a loss only when the store says that the blob is gone. Otherwise it reports that the checkpoint is away,
and the coordinator decides (`Outage`). It waits for three more minutes, or for as long as the committed work took if that is
longer, which each commit now records. A new leader, or one that was paused, starts the wait again. `status` and the leader's log
name the nodes. The simulator excuses no outage of under three minutes.

**Test.** `OutageTest` in `testkit` (outages of 45 and 170 s, and one for good), and `OutageTest` in `engine` (a run in its fifth
hour). `LauncherTest` expected a loss after 31 s, which was the bug; it now expects the other report, at the same time.

**Cost.** If the holders never return and nobody removes them, a run waits 210 s, or about as long as it has run, where it waited
30 s. So it takes at most about twice as long to get back to where it was. `Commit`, `Course` and `RunStatus` have a new field,
and there is a new report.
