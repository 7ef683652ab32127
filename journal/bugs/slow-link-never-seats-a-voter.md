# On a slow network a restarted node never became a voter again

**Found by** a tester of the cluster. It is fixed in part.

**How it showed.** With 5.5 MiB of log and a link of 4 or 10 Mbit/s, a new replica was filled in part, thrown away and begun again, without end.
The group stayed short of a voter, so it stopped when another died. Nothing saved was lost.

**Cause.** Ratis sent up to 4 MiB of entries, or 1 MiB of a snapshot, in one call. A call is given about 2 s, and Ratis gives up a new replica that has answered nothing for 3 s.

**Fix.** A call carries at most 512 KiB, or one entry. That holds for appends, snapshots and relayed logs. Ratis's own limit for a batch is also its limit for an entry, so it can't be
lowered. Instead `CarriedRpc` sends only the start of a batch. That is safe, since the leader takes the follower's position from the reply, and the follower commits only what the call names.
On real nodes at 4 Mbit/s, the replica now catches up in 30 s, and the group survives the next death.

**Test.** `SlowLinkCatchUpTest.itGetsAllOfALargeLedger`, for a log and for a snapshot.

**Cost.** A replica that is far behind needs up to eight times as many round trips and syncs for a log, and twice as many for a snapshot. This was not timed.

**Still open.** One entry of up to 4 MiB still goes in one call, which `itGetsOneLargeEntry` shows. By reasoning, a link below about 2 Mbit/s fails too, as does one that can't carry the ledger within the minute
that `VoterReconfigurer` allows. A whole fix must judge a new replica by the bytes that reach it, which Ratis does not see. That was not tried.
