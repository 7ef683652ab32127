# Computing a checkpoint again while its holders are away

**Problem.** A run whose checkpoint was out of reach [waited](bugs/run-waits-for-a-lost-checkpoint.md) for as long as computing it again would take, up to a tenth of its age. What can be computed again should not be waited for.
There were also two mechanisms: a large cluster held its recovery back by what the leader knew, and a small one recovered at once and waited for a host to give up.

## Options
These were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Go back at once, and forget the commit. | A switch that reboots would cost a run all its hours. |
| Keep an older checkpoint on the voters. | That is the fallback. It shortens the replay, but the run must still choose between waiting and going back. |
| Run a second execution beside the waiting one. | The survivors' heaps must hold both, and the ledger, the views and the gate would each need two sets of owners. All that it saves is the work since the last commit. |
| **Go back, and keep the commit to return to.** | A return is the rollback that a fallback already has, to a later commit. |

## Why a return is safe
A shelved commit is a whole set of checkpoints, like a fallback. Going to it gives every shard a new incarnation, so the gate closes, and opens only once the shards have published again every saved result that their checkpoints do not count as saved.
Nothing else is left of the execution that was under way. Interim checkpoints are ruled out since a return counts as a commit.

## The choices
- **The short wait.** Going back loses the work since the last commit, and restarts every shard twice if the holders return. So a run first waits that long, and 10 s at most.
  We first allowed 3 s for the restarts at every size. `ClusterScaleTest` then went back and forth in a cut of 8 s, which the main job's standard faults have. On 499 machines one restart of all shards has taken 6 s, so a large cluster allows 12.
- **Who knows that a layer is out of reach.** The leader, from the live nodes and from the copies that repair has made, which the coordinator did not know of before. The shard's new owner must also have fetched nothing for a second.
  We first went back on the leader's knowledge alone, and `ShelterTest` failed: its nodes are only suspected, and their disks still answer. Asking the new owner also covers standbys, which had needed a rule of their own.
  Holders that are live and don't answer are still given 15 s.
- **Which commit is further.** By `ranMs`, with the time on a smaller cluster scaled by its share of the cores. A warm replay may be quicker than the first pass, so a new saved result also counts as having passed the shelved commit.
- **Holders that come and go.** A return shelves what has been computed meanwhile. Otherwise holders that were back for a moment at a time would keep the run at its beginning.
- **Full disks.** The shelved layers could leave no room for the next commit. So they are given up by the time that has been worked, whether or not anything commits.

## Results
In the simulator of 16 nodes, a run that had worked for half an hour waited for over three minutes, and now computes within 6 s of the crash.

On twelve real nodes, which shared four overloaded cores, we killed seven when a run had saved 537 of its 900 results. It had gone back when we looked after 13 s, and `status` named the holders.
We started them again 32 s after the kill. The run went on from the shelved commit, and saved new results between 57 and 78 s after the kill. Its last result was that of another run, which never went back. That is one trial, and nothing was timed on a large cluster.
