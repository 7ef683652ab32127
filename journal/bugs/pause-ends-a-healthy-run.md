# A pause of a minute made `idem run` destroy its own run

**Found by.** An independent review.

**How it showed.** After 65 s under SIGSTOP, `run` and `submit` gave up at the moment of waking, and `run` deleted its cluster.

**Cause.** The client's 60 s ran on through the pause, and a client that follows a run gave up at all.

**Fix.** `AwakeDeadline` counts only the time for which the process runs. It is behind requests, transfers, `awaitMembers` and the
start of a local cluster, and the check waits in steps of a second for the same reason. Once a run is accepted, `submit` and `run`
never give up: they warn each minute. `run` stops waiting only if nodes of its own have died, and then keeps their folder.

**Test.** `GivingUpTest.aPauseUsesUpHardlyAnyOfATimeLimit`, and
`RunsTest.aClientThatFollowsARunWaitsThroughAnOutageLongerThanItsPatience`.

**Cost.** A `submit` whose cluster is gone for good now waits until it is interrupted, and a Slurm job until its time limit.
