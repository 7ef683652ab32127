# A node that was told of a recovery never joined

**Found by** a tester of the control group.

**How it showed.** The only founder returned after a recovery, set its seat aside, and then found no leader.

**Cause.** It looked only among the founders in its own copy of the cluster's folder.

**Fix.** The leader's call names the leader.

**Test.** `SecondHistoryTest.aFounderThatMissedARecoveryJoinsThoughItKnowsNoOtherNode`.

**Cost.** None.
