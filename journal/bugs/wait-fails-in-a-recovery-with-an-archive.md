# With an archive, a recovery ended every waiting client

**Found by** the check of the clients' record.

**How it showed.** A `submit` and a `wait` outlasted an outage, and then exited with 1 during `recover --destroyed`, with the advice to recover.

**Cause.** A recovery fences the old group in the archive, and lifted that only after it had waited for the cluster to settle. The leader served long before, and a client took the fence for a sign of a restore. So did one that had listed the marks before the recovery, and got its answer afterwards.

**Fix.** A client waits while the latest mark is a fence, as in any outage, and lists the marks again before it refuses an answer. The recovery lifts the fence as soon as the group serves. A client of the old group is refused then, as before.

**Test.** `SafeRecoveryTest.aCommandThatMeetsTheFenceCarriesOnOnceTheRecoveryHasEnded`.

**Cost.** After a recovery that was cut short, a command takes its whole patience to say so.
