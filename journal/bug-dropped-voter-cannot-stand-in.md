# A voter that was dropped can't stand in for one that dies

**This bug is open.** Nothing is lost by it.

**Found by** those who fixed the control group's other bugs.

**How it shows.** C of three voters is dead, and A logs the pair of A and B. Then B dies, and C comes back. Two of three machines run, and there is no leader.

**Cause.** It is the price of [dropping a dead seat](bug-one-dead-one-restarted-stops-cluster.md). A Raft configuration counts once it is logged, and a pair commits nothing without both.

**Why it is left.** A can't take the change back, since B may have committed it. If A never stopped it has every entry, and could log a pair with C, as it does [for a voter that moves](bug-one-of-two-voters-cannot-move.md).
But B is half of the group, and a recovery on B alone ends that group today, whatever A does. A pair of A and C would revive it, and give wrong answers. So that was not built.
Not dropping C would end this wait, and bring back the longer-lived one, after any slow restart of A or B.

**Test.** `OpenGroupBugsTest.aVoterThatIsBeingDroppedStandsInForOneThatDies`, which is expected to fail.
