# Runs share one heap

**This is a limit of the design, which [the manual](../../docs/memory.md) states. No fix was tried.**

**Found by** [an audit of the promises](../auditing-the-promises.md).

One run can leave others, and the node's replica, short of memory. The JVM has no limit for a part of its heap, so only a process for each run would end that.

Three lasting harms that came of it have been fixed: [a disabled class](full-heap-spoils-a-class.md), [restarts without end](two-runs-restart-a-node-without-end.md), and
[a run that takes node after node](one-large-object-takes-node-after-node.md).

Nothing that is promised is broken by what remains. Runs beside a greedy one lose time, and these tests hold them to that.

| what could go wrong | test |
| --- | --- |
| The wrong run fails, or the only replica stops. | `MemoryGuardTest.aGreedyRunFailsAlone` |
| Runs that fit only one at a time fail. | `MemoryGuardTest.variantsThatFitOnlyOneAtATimeAllFinish` and `QueueTest.aRunThatIsCrowdedOutGoesOnFromItsCheckpoint` |
| A run fails of what another brought from an absent node. | `QueueTest.aRunDoesNotFailOfWhatAnotherTakesWhileANodeIsAway` |
| A run that would fit fails since the placer filled a node with it. | `GatheringTest.itSurvivesFillingThatNodeAndAnotherOnWhichANewLeaderGathersIt`, and the two cases after it |

A run is given up at its third filling in quick succession. By then it has twice been spread as at the start, with every node present.

We also ran an object that fits no heap beside a sound run, on real nodes of 600 MiB: twice on one node, and once on three. Each time the greedy run was stopped twice and failed, no node restarted, and the other finished with the same twenty results.
