# A lost seat counts as missing until it has been replaced

**This bug is open.** Nothing is lost by it.

**Found by** `GroupSchedulesTest`, in about one of some hundreds of fresh schedules, such as seed 900198.

**How it shows.** One of five voters comes back empty, and joins. Before it has its new seat, all stop, and two more come back without theirs. Only two disks are stale, and every node answers, but there is no leader.

**Cause.** A survey needs three of the five to show their seats, and a node that has joined without one shows only its mark.

**What was tried,** in the model of the group.
- Counting any node that has a mark as a witness ends the wait, and is unsafe. A disk that has lost its seat and kept its mark looks the same. With two more wiped, the group then forgets a saved entry, where today it waits.
- Counting it only if it noted the missing seat's name when it joined ends the wait too. That held in 4 million random steps, and it still waits in the case above.

**Why it is left.** The second is safe as far as is known, and was not built. It needs one more note on every disk, and changes who may reopen a group, where a mistake loses data.
That is much for a wait that takes three lost disks of five, and a stop of every voter just between one node's joining and its new seat.

**Test.** `OpenGroupBugsTest.aVoterThatHasJoinedSinceItLostItsSeatIsNoStaleDisk`, which is expected to fail.
