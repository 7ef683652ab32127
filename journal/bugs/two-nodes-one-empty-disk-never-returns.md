# In a cluster of two, an empty disk never caught up

**Found by** an independent review.

**How it showed.** One node came back empty, and the cluster stopped for good, with nothing in either log.

**Cause.** Replacing the lost seat takes a majority of two, which includes the lost seat.

**Fix.** A node that has had no leader for 3 s, and is asked about a seat that it lacks or can't read, surveys the others. If that gives a floor, it makes the seat again, empty and behind that floor. Such a seat is no witness until it has taken part in a term. Voters that never stopped now also log whom they wait for.

**Test.** `QuorumTest.oneOfTwoCatchesUpFromAnEmptyDisk`, and on Ratis the test of that name in `SecondHistoryTest`.

**Cost.** A flag in the seat's folder. What was left of an unreadable seat is kept beside it until the seat is deleted.
