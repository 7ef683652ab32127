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

On four cores, overload stretched verdicts to 13 s. A copy may then go to a machine that has gone, and its layer would wait for that request to time out. We reasoned so, and did not measure the gain. Now a copy to a suspected disk is given up, a layer's missing copies
are made side by side, and in a cluster of up to 25 every layer goes to a voter once two holders of any are lost.

A committed layer can still be lost under overload. With the 12 nodes on four cores of a busy machine, that happened in one of two trials, and in both trials of `47c79f92`, which ran beside them.
On seven to nine cores, three of three runs finished.

On three cores it happened again: the second loss was noticed 5 s before the layer's last holder went. So the copies to the voters now begin with the first loss. In one more trial on those cores, of a build whose sampling was also faster, the run finished.
A voter among the holders of every layer as it is written would not depend on timing at all. We did not try that, since it changes where every calm run's checkpoints go.

**What is left.** A node takes no layer of over a sixteenth of its heap, since a repair holds a whole blob. A loss also abandoned the open epoch, until [partial commits](../partial-commits.md).

**Test.** `LayerRepairTest`.
