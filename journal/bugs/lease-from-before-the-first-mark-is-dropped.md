# A lease from just before a disk's first mark did not count

**Found by** `MemoTest`, which failed twice on a busy machine.

**How it showed.** Three of five voters were restarted at once, within a moment of the founding, and then waited for a fourth. In each of ten repetitions that failed, some lease named no leader, and its disk's mark did.

**Cause.** A lease [counts only for a disk of its own history](lease-opens-a-seat-of-another-history.md), which it knows by the leader of the disk's mark. A new disk has no mark when it first promises something,
and the lease learnt of the mark only with the next promise.

**Fix.** When the first mark has been synced, the lease is written again with its leader, and with its old time. The next promise would have named the same one.

With sixteen such clusters at once, on cores that had seven times too much to do, some still gave no answer in 25 s, though their leases were in order. Seats were then restarting with longer timeouts, so we take that for
[the elections of starved voters](overload-keeps-restarting-seats.md). With eight at once on less busy cores, all of 32 answered.

**Test.** `HardStateCacheTest`.

**Cost.** One more write to memory in a disk's life.
