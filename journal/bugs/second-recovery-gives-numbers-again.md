# A second recovery skipped no numbers

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** After one recovery, a run got the number 1002. A second recovery, from a disk that had not seen that run, gave
1002 to another.

**Cause.** A recovery skipped from the highest number of a run that it found, and knew nothing of what an earlier one had skipped.

**Fix.** It skips from the highest number that any seat has given out or skipped. Each index keeps that number too, so it outlives
the seats. A disk that saw neither the first recovery nor any later run can't know of them, so the recovery also writes `last-run` to `cluster.properties`, beside the generation, and the next one skips from there.

If the disks and the cluster's folder all missed the first recovery, they are byte for byte as if it had not happened, and no rule that reads them can skip differently. Only a number drawn from the clock or by chance could,
which is what a run's identity is. That is reasoning.

**Test.** `TrueRecoveryTest.aSecondRecoverySkipsTheNumbersThatTheFirstMayHaveGivenOut`, and `RunsInTroubleTest.aRecoveryFromADiskThatMissedAnEarlierOneSkipsItsNumbersToo`. Each fails without its fix.

**Cost.** Every recovery now uses up a thousand numbers. An index has one more kind of record, in the old encoding.
