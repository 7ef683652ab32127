# Machines that went one at a time took a run's committed checkpoint

**Found by** an independent review.

**How it showed.** The main job ran on 12 nodes, and every 2 s the oldest without a seat vanished. No epoch committed. The three holders of a layer went one after another, and the run then waited 210 s for them.

**Cause.** Only the next commit replaced a layer that had lost a holder, and each loss abandons the open epoch.

**Fix.** `LayerRepairer` has such a layer copied from a live holder in the leader's next round of repair, fewest copies first. In one trial each, on ten cores that other work shared, the run waited for a checkpoint after 62 s without the fix, and finished after 98 s with it.

| where the new copy is recorded | why not |
| --- | --- |
| In the run's checkpoints | A layer's holders are part of its identity, by which hosts match prefetched and interim checkpoints. |
| In the ledger's map of moved blobs | An entry for each copy, which stays until the run stops. |
| **In the leader's memory** | Chosen. The copy goes on the lasting shelf, so no commit deletes it, and a new leader finds it in its surveys. One that a leader has missed goes as an orphan. |

Waiting until a layer has only one copy left would spare the copying after a single loss. But a loss takes a second to notice, so that would leave under a second at this pace.

**What is left.** A node takes no layer of over a sixteenth of its heap, since a repair holds a whole blob. A loss also abandoned the open epoch, until [partial commits](../partial-commits.md).

**Test.** `LayerRepairTest`.
