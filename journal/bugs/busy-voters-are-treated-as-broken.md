# Busy voters were treated as broken

**Found by** a power cut on 499 one-core machines, and repeated by a tester with five throttled nodes. The last two causes showed in `bench/overload cut`.

**How it showed.** Leaders took their own disks for hung, and reset all their connections. For two minutes `status` advised `recover --destroyed` for a voter that was running, and at times leading. In one election two replicas closed, "since its disk can't be written".

**Causes.** Four checks took a delay for a failure.

| check | it went by | it now goes by |
| --- | --- | --- |
| `Watchdog` | Five seconds for a turn of the control thread, and for the log to be applied | Five seconds in one step of the awaited thread, not counting the time for which that waits for a core (`ThreadProgress`) |
| `NoLeaderReporter` | One survey of 1.5 s without an answer | Whether the group can elect a leader by itself, and whether any voter has had a byte from the node in 15 s (`LastHeard`). The client also drops advice against a node that has answered it. |
| `RatisReplica` | Two seconds in which Ratis had not written its new term | The same, and no thread being in that write. Ratis has no lock or hook that would tell, so the stacks are read, at most every 2 s. |
| Raft's timeout | About a second without a heartbeat | The same, unless the leader was elected or has answered within 5 s, and the voter's failure detector does not find it late (`LeaderTrust`) |

**Test.** `BusyLeaderTest.aLeaderWithEightSecondsOfWorkKeepsItsConnections`, `LateHeartbeatsTest`, `NoLeaderReporterTest` and `VoteFileTest.oneWhoseWriteIsOnlySlowDoesNot`. `BusyLeaderTest.aLeaderWhoseControlThreadIsStuckStillKeepsOut` holds the other side.

**The tester's script** exits with 1 on 0.3.0, with seven warnings that advise destroying a running voter. It now exits with 0: no such warning and no withdrawal in three restarts, of which one still changed its leader. Each was run once.

**Wrong guesses.** The watchdog's first fix still took a starved leader for hung, since it counted the start of its own threads, and every tick in which the control thread had no core at all. The first trust ended only when the voter was about to accuse the leader. A judge excuses a node that has just joined, so `HealthTest`'s verdict came after 2.4 s in place of 1.2.

**Cost.** The advice for a voter whose machine has just fallen silent comes up to 15 s later. A control thread that spins on a starved machine is found only once it has had 5 s of core. A leader that falls silent before the voters have joined it is replaced after 5 s, and not one.
