# A voter that was dropped can't stand in for one that dies

**This bug is open, as `pair-bears-no-loss`.** [Three voters now keep a dead one for an hour](../outages.md#three-voters-stay-three), which makes it rare. Once the drop has been logged, no safe fix exists. The rest of this entry is from before.

**Found by** those who fixed the control group's other bugs.

**How it shows.** C of three voters is dead, and A logs the pair of A and B. Then B dies, and C comes back. Two of three machines run, and there is no leader.

**Cause.** It is the price of [dropping a dead seat](one-dead-one-restarted-stops-cluster.md). A Raft configuration counts once it is logged, and a pair commits nothing without both.

**Why C must not stand in.** Standing in was tried in the model of the group, and lost data. This proof, on paper, shows that no rules at all give these three things together:

1. With C long dead, A and B go on after both their machines have lost power.
2. With C long dead, if B dies and C returns, A and C go on.
3. One stale disk of three loses nothing, even if its whole machine goes back.

| step | first history | second history |
| --- | --- | --- |
| 1 | C has long been dead. B loses power. | The same. |
| 2 | A loses power. | A snapshot is taken of the disks of A's machine. |
| 3 | Nothing happens. | C returns. By 2, A and C save a result. |
| 4 | Nothing happens. | C is cut off. A loses power, and is put back to the snapshot. |
| 5 | A and B start. | A and B start. |

At step 5, A and B have the same disks and empty memories in both, and hear nothing from C. By 1 they go on in the first, and so in the second, without the result. Only A's disk is stale there, which breaks 3.
A note of C on A's machine goes back with the snapshot, and B was down throughout. So one of 1 and 2 must be given up.

**Why the drop is not put off.** Keeping three voters would help only if C is back within its lease of 15 s. After that it [must hear from B](../../docs/failures.md#not-covered) anyway.
And for as long as C kept its seat, a reboot of A or B would wait for C, which may never return. Either choice stops for some two faults that overlap. With the drop, the wait ends when the machine that failed last is started, even with an empty disk.

**Test.** `ThreeVotersTest` for the hour, and `OpenGroupBugsTest.aVoterThatWasDroppedAfterAnHourStandsInForOneThatDies` for what is open.
