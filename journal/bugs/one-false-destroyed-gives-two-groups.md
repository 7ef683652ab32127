# The `recover --destroyed` that Idem printed gave two groups, if one of the named voters was only cut off

**Found by** a tester of the known losses.

**How it showed.** A had crashed, and A and C were cut off from B. An operator recovered B, and named the other two as destroyed. A was started again, and A and C served at once. Each side saved a run under the same key.

**Cause.** A's cached hard state had lapsed, but counted beside C, since C had kept running. That took it for granted that no recovery passes over a running voter.

**Fix.** A lapsed record counts only beside a voter that has had a leader within the last 15 s (`SurveyReplies.rulesOutARecovery`). No recovery is so quick. `--destroyed` is also refused for a node that answers.

**Tests.** `ThreeVotersTest.itDoesNotOnceTheSecondHasBeenOutOfReachForAsLongAsARecoveryTakes`, and a step of `SafeRecoveryTest.withNoWitnessEachSilentVoterMustBeNamed`.

## No rule ends both
We looked for a rule that also ends [the wait beside a dead voter](a-majority-waits-for-one-dead-voter.md). A node acts only on its files, its memory, its clocks and what it receives.

| step | first history | second history |
| --- | --- | --- |
| 1 | A stops, and B dies. C runs on. | A stops, and B is cut off. C runs on. |
| 2 | A minute passes. | B is recovered with `--destroyed A,C`, and saves a run. |
| 3 | A starts, and reaches C. | A starts, and reaches C. |

A and C hold and hear the same in both, so they serve in both or in neither. The recovery can't tell the second from a history in which A and C have burnt down, where it must go ahead. So one of the two bugs stays, and we took the safe side.
A setting that trusts old disks would only hand that choice to the owner.

**Cost.** With one of three voters dead, a stop of another for over 15 s now waits for `recover --destroyed`, as its reboot already did. A voter that has been away still stands in if it is back within 15 s of the next one's death.
The case of `ThreeVotersTest` that waited 100 s is now an open bug's in `OpenGroupBugsTest`, and the audit `three_voters` has the voter return just as the other dies.

## What is left
If a whole majority runs on behind the cut, or a lone voter is started again, it holds just what it would had nobody recovered, and there it must serve. The same goes for voters of which the recovery finds no record, in its disks, its folder or `known-nodes`.
Only a witness that both sides' clients consult can end that. It is the open bug `false-destroyed-gives-two-groups`, whose test is `SecondHistoryTest.aVoterThatWasFalselyNamedAsDestroyedServesNobody`.

Two recoveries on two sides may skip to the same number. A random skip would keep their numbers apart, but not their keys, and a second recovery already renumbers one and tells its submitter. So the skip stays a thousand.
