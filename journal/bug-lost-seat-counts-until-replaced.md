# A lost seat counts as missing until it has been replaced

**This bug is open.** Nothing is lost by it.

**Found by** `GroupSchedulesTest`, in about one of some hundreds of fresh schedules, such as seed 900198.

**How it shows.** One of five voters comes back empty, and joins. Before it has its new seat, all stop, and two more come back without theirs. Only two disks are stale, and every node answers, but there is no leader.

**Cause.** A survey needs three of the five to show their seats, and a node that has joined without one shows only its mark.

**A way to fix it.** Count such a node as a witness, if its mark is later than the seat's loss. The disk would have to note that loss, since an old disk from before the seat looks the same. That has not been tried.

**Test.** `OpenGroupBugsTest.aVoterThatHasJoinedSinceItLostItsSeatIsNoStaleDisk`, which is expected to fail.
