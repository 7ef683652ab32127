# A recovery left out nodes that were changing eras

**Found by** a tester of the control group.

**How it showed.** `idem cluster recover` succeeded without two running founders, and then no command found the cluster.

**Cause.** They were closing and reopening for a later era just as they were asked, and were asked only once. Nobody named the leader to them afterwards.

**Fix.** After its wait for an election, a recovery calls the silent nodes again, and surveys once more if any answers. Those that are later still [are told who leads](latecomer-is-fenced-but-never-joins.md).

**Test.** `SecondHistoryTest.aRecoveryTakesInANodeThatWasSilentOnlyAtFirst`.

**Cost.** A recovery takes up to 5 s longer if a machine is silent, and surveys twice if a node was late.
