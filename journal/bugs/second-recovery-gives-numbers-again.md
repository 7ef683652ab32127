# A second recovery skipped no numbers

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** After one recovery, a run got the number 1002. A second recovery, from a disk that had not seen that run, gave
1002 to another.

**Cause.** A recovery skipped from the highest number of a run that it found, and knew nothing of what an earlier one had skipped.

**Fix.** It skips from the highest number that any seat has given out or skipped. Each index keeps that number too, so it outlives
the seats. A disk that saw neither the first recovery nor any later run still can't know of them.

**Test.** `TrueRecoveryTest.aSecondRecoverySkipsTheNumbersThatTheFirstMayHaveGivenOut`, which fails without the fix.

**Cost.** Every recovery now uses up a thousand numbers. An index has one more kind of record, in the old encoding.
