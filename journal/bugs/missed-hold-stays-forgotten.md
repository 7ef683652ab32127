# A hold that a recovery had missed stayed forgotten

**Found by** an independent review, by reading.

**How it showed.** A cluster was recovered from a disk that was older than a hold. The disks that knew of the hold then joined, and nothing was said. The run was no longer held, so `idem delete` or the retention rule would have taken it.

**Cause.** A disk that asks the leader for news tells it of its tombstones and results, but did not tell it of its holds.

**Fix.** It sends those too, and the leader commits any that is later than the run's last hold or release. A forgotten release is not repeated: that only keeps a run, and a wrong clock could otherwise lift a newer hold.

**Test.** `DeletedRunsTest.aDiskThatARecoveryMissedRepeatsAHoldToo`.
