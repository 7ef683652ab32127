# A voter that was dropped can't stand in for one that dies

**This bug is open.** Nothing is lost by it. Once the drop has been logged, no safe fix exists.

**Found by** those who fixed the control group's other bugs.

**How it shows.** C of three voters is dead, and A logs the pair of A and B. Then B dies, and C comes back. Two of three machines run, and there is no leader.

**Cause.** It is the price of [dropping a dead seat](one-dead-one-restarted-stops-cluster.md). A Raft configuration counts once it is logged, and a pair commits nothing without both.

**Why C must not stand in.** A can't take the change back, since B may have committed it. If A never stopped it has every entry, and could log a pair with C, as it does [for a voter that moves](one-of-two-voters-cannot-move.md).
That was tried in the model of the group, where one stale disk then loses saved data:

1. A and C save a result. B knows nothing of it.
2. C is down, B returns, and A comes back with an empty disk, or with one from before C stood in.
3. A and B now hold the same bytes as in a past in which C never returned. There they must go on without C, since that is what the drop is for. So they go on here too, without the result.

It does not help that C is within its lease, or that A notes C in a file, since a snapshot of A's machine takes that back too. A recovery on B alone would also no longer end the group.

**Why the drop is not put off.** Keeping three voters would help only if C is back within its lease of 15 s. After that it [must hear from B](../../docs/failures.md#not-covered) anyway.
And for as long as C kept its seat, a reboot of A or B would wait for C, which may never return. Either choice stops for some two faults that overlap. With the drop, the wait ends when the machine that failed last is started, even with an empty disk.

**Test.** `OpenGroupBugsTest.aVoterThatIsBeingDroppedStandsInForOneThatDies`, which is expected to fail.
