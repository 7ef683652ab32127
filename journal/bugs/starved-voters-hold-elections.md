# Starved voters hold elections until their timeouts have grown

**This bug is open.** Nothing is lost by it. [An earlier page](overload-keeps-restarting-seats.md) says who found it, and has the three causes that were fixed.

**The first election can't be avoided.** This is a proof on paper. The cluster has been calm, and at time 0 the leader's process stands still.

| | first history | second history |
| --- | --- | --- |
| The leader | goes on after 3 s, since its machine is starved. | is paused for good. |
| The others, until 3 s | hear nothing from it. | hear nothing from it. |

The others have the same state and messages in both until then. In the second they are to [have another leader in about a second](../../docs/internals/failure-detection.md), so they elect one in the first too.
For any longer timeout, a longer stall does the same. So a cluster can keep its leader through stalls of 3 s only if every paused or cut-off leader stops all saving for longer than that. This is a trade of time against time, and no data is at stake.

**What the proof does not cover** is the later elections of a spell, when the voters have seen their own stalls. Ratis reads its timeouts once, so each voter needs a new server before longer ones apply, and gets that only when it has no leader.
Two changes were tried in the simulator, on the test's spell of 70 s:

| a voter gets its new server | elections, with seeds 1 to 8 |
| --- | --- |
| as now | 3, 6, 3, 8, 3, 5, 5, 3 |
| also while it follows a leader | 3, 5, 3, 6, 3, 4, 4, 2 |
| as soon as its timeouts are too short | 2, 3, 2, 4, 1, 5, 2, 2 |
| both | 2, 3, 2, 4, 1, 3, 2, 1 |

Together they halve the elections, but the later ones remain. They were not kept. Eager restarts are what once left real voters without a leader for a minute, and a restart costs the simulator no loading, so it can't show that harm.

**Test.** `HealthTest.starvedVotersKeepTheirLeader` asks for no election at all, from the first stall of up to 3 s, and is expected to fail. `starvedVotersSoonStopHoldingElections` passes.
