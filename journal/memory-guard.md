# Failing the greedy run, and not its neighbour

**Problem.** Runs share a heap with each other and with the node's seat. The JVM fails whichever thread allocates last,
and does not say whose objects are live. Blaming the run that allocates most is wrong: it may keep nothing.

**Trial.** One node with two cores and a 256 MiB heap hosts a harmless run that allocates without pause. Beside it, one
program asks for 2 GiB at once, and then two in turn hoard until they are stopped. Twelve trials ran side by side.

| guard | trials in which only the greedy runs failed |
| --- | --- |
| At 85% live, give each run a measured turn, and fail the one under which the heap grows | 0 of 1, with one hoarder |
| Also let runs take turns on the cores once the old generation is half full | 6 of 12; in one, a thread of Ratis died |
| Also wait for clear growth, and switch off the collector's overhead limit | 2 of 12; ten nodes stopped answering |
| Overhead limit back on, turns from a third, and fail at 75% live | 12 of 12 |

**The wrong guess** was that 85% leaves room. The parallel collector's old generation is 75% of the usable heap, and
beyond it every collection is a full one, so the node was too slow to act. Switching off the overhead limit only made the
thrashing last.

**What is still weak.** Stack dumps of the stuck nodes showed checkpoints being written, which copy state in one task
that the guard can't stop. In the last row, most hoarders were caught within a second, before their first checkpoint. One
that grows slowly will meet a checkpoint that does not fit, and that was not measured with the final settings.
