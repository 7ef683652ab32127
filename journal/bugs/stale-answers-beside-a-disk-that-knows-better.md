# Commands gave stale answers, with a warning, though a live disk knew better

**Found by** those who fixed [the halt after a second restore](second-restore-lets-a-disk-halt-the-cluster.md), by reading.

**How it showed.** A disk with runs of another history had joined. `idem results 1` exited with 0 and the results of the cluster's run 1, though that disk's run 1 was another.
By reading, it also listed too few results of a run with exit code 0, said that a saved run did not exist, and took an earlier run for the latest.

**Cause.** A disk joins without a halt if the leader's history has been recovered since the two parted. That is so of the stale history too, if both have been. Nothing orders the two recoveries,
and a halt would fail the running runs whenever an abandoned disk returns. The leader knew what it lacked, but commands only warned.

**Fix.** An index also tells the number of each run. A command refuses a name that may mean a run which only a disk knows, as does no name if that run may be the latest. `idem results` exits with 1 for a run of which a disk knows more.
Each says to recover, which interrupts nothing. Other runs, and submissions, go on.

A leader hears an index a second or two after its node has joined, and a later leader hears nothing of a disk that is down. Until then there is only [the warning](remove-of-a-stopped-disk-forgets-its-runs.md), as there is none before the disk has returned.

**Test.** `AroundARecoveryTest.noCommandAnswersForARunOfWhichALiveDiskKnowsBetter`, which fails without the fix. It makes the disk's index by hand.

**Cost.** Those commands fail until the recovery. A number more for each run in an index's requests.
