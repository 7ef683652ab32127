# A lost seat counted as missing until it had been replaced

**Found by** `GroupSchedulesTest`, in about one of some hundreds of fresh schedules, such as seed 900198.

**How it shows.** One of five voters comes back empty, and joins. Before it has its new seat, all stop, and two more come back without theirs. Only two disks are stale, and every node answers, but there is no leader.

**Cause.** A survey needs three of the five to show their seats, and a node that has joined without one shows only its mark.

**What was tried,** in the model of the group.
- Counting any node that has a mark as a witness ends the wait, and is unsafe. A disk that has lost its seat and kept its mark looks the same. With two more wiped, the group then forgets a saved entry, where today it waits.
- Counting it only if it noted the missing seat's name when it joined ends the wait too. That held in 4 million random steps, and it still waits in the case above.

**Fix.** The second. The leader's answer to a join lists the group's replicas. After it has synced the mark, the node notes those at its address that it lacks (`UnusedReplicas`), and a survey counts them as witnesses.
The mark of the join is past all that the lost replica helped to commit, and no group reopens behind a mark. If the replica is made again, the note is deleted before its first promise.

**Test.** `OpenGroupBugsTest.aVoterThatHasJoinedSinceItLostItsReplicaIsNoStaleDisk`, which fails without the fix. `soDoReplicasThatAreGoneFromDisksWhichKeptTheirMarks` holds the group to waiting in the unsafe case.

**Cost.** One empty file and one sync for such a node. A join's answer and a survey's have one more field each.
