# On a slow network a restarted node never became a voter again

**Found by** a tester of the cluster. It is fixed.

**How it showed.** With 5.5 MiB of log and a link of 4 or 10 Mbit/s, a new replica was filled in part, thrown away and begun again, without end.
The group stayed short of a voter, so it stopped when another died. Nothing saved was lost.

**Cause.** Ratis sent up to 4 MiB of entries, or 1 MiB of a snapshot, in one call. A call is given about 2 s, and Ratis gives up a new replica that has answered nothing for 3 s.

**Fix.** A call carries at most 512 KiB, or one entry. That holds for appends, snapshots and relayed logs. Ratis's own limit for a batch is also its limit for an entry, so it can't be
lowered. Instead `CarriedRpc` sends only the start of a batch. That is safe, since the leader takes the follower's position from the reply, and the follower commits only what the call names.
On real nodes at 4 Mbit/s, the replica now catches up in 30 s, and the group survives the next death.

**Test.** `SlowLinkCatchUpTest.itGetsAllOfALargeLedger`, for a log and for a snapshot.

**Cost.** A replica that is far behind needs up to eight times as many round trips and syncs for a log, and twice as many for a snapshot. This was not timed.

**Large entries.** One entry of up to 4 MiB still went in one call. Parts within one of Ratis's calls would not do, since Ratis gives up a new replica that has answered nothing for 3 s, and a longer
limit would make a dead one cost an election. So each of Ratis's calls carries one part with a heartbeat, and Ratis is told that the follower is where it was (`EntryParts`). It offers the entry again at once.
The answer to a heartbeat names the end of the follower's log, which may hold an earlier leader's entries, so it is replaced. `itGetsOneLargeEntry` and `EntryPartsTest` test this.

Cutting every proposal into entries of 512 KiB needed no new message. But old logs have large entries, and the pieces stay in the ledger until the last has come.

**Large ledgers.** A replica had a minute, however fast bytes reached it. A longer limit would hold up every other change of the voters, even where a node with a good link is waiting.
So the first try still has a minute, and each later one twice as long, while `CarriedRpc` counts bytes that the replica has taken (`CatchUpWatchTest`). That was not tried on a real link.

**Limits.** A link must still carry 512 KiB within a call's timeout, which the manual now says. A log that is relayed after a leader has failed during a change of voters still has whole entries.
that `VoterReconfigurer` allows. A whole fix must judge a new replica by the bytes that reach it, which Ratis does not see. That was not tried.
