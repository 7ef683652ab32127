# Starved voters held elections until their timeouts had grown

Nothing was lost by it. [An earlier page](overload-keeps-restarting-seats.md) says who found it, and has three earlier causes.

**If only the leader stands still, an election can't be avoided.** This is a proof on paper. The cluster has been calm, and at time 0 the leader's process stands still.

| | first history | second history |
| --- | --- | --- |
| The leader | goes on after 3 s, since its machine is starved. | is paused for good. |
| The others, until 3 s | hear nothing from it. | hear nothing from it. |

The others have the same state and messages in both until then. In the second they are to [have another leader in about a second](../../docs/internals/failure-detection.md), so they elect one in the first too.
For any longer timeout, a longer stall does the same. So a cluster can keep its leader through stalls of 3 s only if every paused or cut-off leader stops all saving for longer than that. This is a trade of time against time, and no data is at stake.

**What the proof does not cover** is voters that stand still too, and so have something to go by. Ratis reads its timeouts once, so each voter needs a new server before longer ones apply, and gets that only when it has no leader.
Two changes were tried in the simulator, on the test's spell of 70 s:

| a voter gets its new server | elections, with seeds 1 to 8 |
| --- | --- |
| only when it has no leader | 3, 6, 3, 8, 3, 5, 5, 3 |
| also while it follows a leader | 3, 5, 3, 6, 3, 4, 4, 2 |
| as soon as its timeouts are too short | 2, 3, 2, 4, 1, 5, 2, 2 |
| both | 2, 3, 2, 4, 1, 3, 2, 1 |

Together they halve the elections, but the later ones remain. They were not kept. Eager restarts are what once left real voters without a leader for a minute, and a restart costs the simulator no loading, so it can't show that harm.

**Fix.** No timeout has to change for a voter to keep its vote back. For 5 s after a stall of its own, of 0.5 to 5 s, a voter gives a silent leader 5 s (`StallGrace`). It asks for no pre-vote, grants none, and moves nothing against the leader.
A refused connection ends that at once, and a handover needs no pre-vote. A leader that has just stalled bears a silent majority for 5 s longer. Votes that are kept back can only put an election off, so no rule for stale disks changes.

That was enough for the simulator, whose leader never steps down by itself. Ratis's does, after a pause of 2 s, or an idle 1.3 s with no answers. The first is now 5 s. The second is also its followers' election timeout, so `PatientSender` renews the times of a working leader's answers, and leaves the judgement to `CheckQuorum`.
We first put longer timeouts into two of Ratis's private fields (`cf4de0a4`). `ModuleRulesTest` forbids that, and it also kept an idle leader from ending a change of voters, which `NeglectedReplicaTest` found.

| elections in spells in which all five voters stop for up to 3 s in every 3.5 | before | after |
| --- | --- | --- |
| simulated | 3 to 8 in 70 s, with each of 8 seeds | one in 210 s with one of 60 seeds, in its first spell, and none with the rest |
| five real processes on four cores, for 70 s | 5, in one trial | none in two, of which one had a run |

**Cost.** A leader that is paused or cut off is replaced after up to 5 s, and not one, if half of its followers have just stalled. An idle leader that has lost its majority steps down after 3 s, as a busy one always did, and not after 2.

**Tests.** `HealthTest.starvedVotersKeepTheirLeader` passes unchanged, and `StalledLeaderTest` has Ratis's side: it fails if `PatientSender` renews nothing. `votersThatHaveStoodStillReplaceALeaderThatStaysSilent` guards the other.
