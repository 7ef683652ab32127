# A restart closes a voter's seat

**Problem.** Raft trusts a voter's disk. Early trials with plain Ratis lost a committed entry to a voter that
came back with an old disk, and began a new history on two wiped ones. A process can't tell that its disk is old.

**Options.** All but the last were rejected by reasoning or by reading Ratis's source, not by measurement.
- *Catch the voter up under its old identity.* Ratis's leader never lowers a follower's match index, so it would go on
  counting entries that the follower has lost.
- *After a power cut, copy the best log into a new group.* Two nodes could do so from different logs, so this needs a
  consensus protocol of its own, with its own crash recovery.
- *Chosen: two paths, and Raft stays the only consensus.* With a leader, the restarted seat is replaced by a new
  identity. Without one, it surveys its peers and reopens behind a floor on terms and logs, enforced where its calls
  cross our transport. Ratis's ordinary election then picks the most advanced log. Founding is the same survey, with
  the rule that everyone must answer. `docs/failures.md` has the limits.

A group never shrinks because a voter is down. With two seats left of three, losing one disk would stop it for good,
where the third voter might only have been paused.

**Evidence.** With the fence left open at restart, the tests of the two known failures both fail: the stale voter and the
wiped pair each elect a leader. With it, both pass. `HandshakeRepliesTest` tries every quorum against every fate of two to five
seats, with at most one damaged disk.

**Two surprises in Ratis 3.3.0,** each found by a test.
- Its `LINEARIZABLE` reads are not. It skips the round of heartbeats if the commit index has been confirmed before, so a
  leader that had been cut off still answered. `LeaderCheck` now asks a majority for their terms on every read.
- A leader that removes itself shuts down while holding its lock, and waits for a request thread that wants the lock.
  Our control thread hung with it, since Ratis's "async" submission blocks. A leader now hands over first, and such calls
  have a thread of their own.

**Measured** with 8 one-core node processes on a busy 32-core machine, in three rounds, as a polling client saw it:

| fault | new leader | out of the live list | five serving voters again |
| --- | --- | --- | --- |
| leader killed | 0.31 to 0.32 s | 0.34 to 0.35 s | 0.8 to 1.7 s |
| leader paused | 2.1 s, which is the client's own timeout | 3.4 to 3.7 s | 3.8 to 4.2 s |
| another voter paused | | 2.2 s | 3.0 to 3.5 s |
| another node killed | | 0.05 to 0.11 s | |
| all killed and started again (once) | 4.2 s, with the JVMs' start | | 4.3 s |

A paused leader was slow to leave the list because its successor gave it the same grace as everyone. It now gets 0.6 s;
that was not measured again. The leader used 132 MiB, and a node with no seat 86 MiB.

With 48 nodes, idle, in the 10 s that began 8 s after they had joined, the leader used 0.15 of a core and another node
0.02. That includes the JIT compiler's warm-up, and was not broken down. Larger clusters have not been measured.

**A spare that keeps losing its seat.** A busy leader can call off a change of seats only by stepping down. With one
spare, killed each time that it took a seat, a group of five lost its leader 8 times in 115 s, once every 13 s. A back-off
in the leader's memory would go with its term, and one in the spare's with its process, so the ledger counts each disk's
forfeits. The next leader passes that disk over for 20 s, doubled for each forfeit in a row. The same trial then lost 3
leaders, at 11, 44 and 97 s. The price is that a spare which has recovered may wait up to 11 minutes for its seat.

**A folder that was still locked.** Ratis closes a server by itself, for instance when a paused voter wakes and is told
that it has been replaced. A second `close` then returns at once, so we opened the seat again while the first was still
letting go, and Ratis logged `OverlappingFileLockException`. `RatisReplicaTest` met that lock in 3 of 3 tries, until `close` waited.
