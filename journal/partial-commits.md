# Commits that do without the lost shards

**Problem.** A commit needed a checkpoint of every shard, and each loss abandoned those that were under way. When machines went more often than a
checkpoint took, nothing committed, every replay was longer than the last, and [the run stood still](bugs/churn-outruns-checkpoints.md).

## Options
`Pipeline` ran on 24 simulated nodes, of which a worker vanished every 2 s. Each layer was held back by 2 µs a byte before it was stored, so that a round of checkpoints took
one to two seconds. Each figure is one run, against a calm one of 21 s.

| option | time | longest wait for a result |
| --- | --- | --- |
| A loss abandons the epoch | 4.18 times | 6.5 s |
| The recovery waits until the survivors have committed alone (`07c7e6ff`) | 3.40 | 9.1 s |
| The same, with a new call after each such commit | 4.22 | 14.5 s |
| The survivors carry their checkpoints into the recovery's epoch | 2.98 | 4.0 s |
| The same, with a call after every second loss | 3.11 | 5.5 s |
| **The same, with a call after every loss** | 2.76 | 1.9 s |

With checkpoints that take no time it was 2.3 to 2.4 times, with either of the first two. A silent machine is missed after 0.9 s, and this program has no tasks to get on with meanwhile, so 1.8 is its floor.

We built the second option first, since it seemed to leave the hosts alone. But it spent the one second in which all shards were alive on waiting. It also needed a new message, a limit on its
patience, and an agreement between leaders on who was left out. The fourth needs none of those: who is left out follows from the owners' incarnations.

## Why it is safe
Let the checkpoints be those of epoch *r*, and let shard L get a new owner in a later epoch *e*, before they commit.

- **The state is one that a full commit could have recorded.** If L's new owner had checkpointed the moment that it was restored, a full commit would hold the survivors at *r* and L as it was. The one difference is L's pins.
- **Messages.** L takes no checkpoint of *r*, so it covers nothing, whatever its old owner had acknowledged (`OutLink.covered`). Each survivor stores all that it had sent L since L's last commit, and trims none of it.
  One that had sealed already seals again. The new layer of batches replaces that of any earlier loss, so their number is bounded.
- **Futures.** Without L's pins nobody knows which values it needs. So survivors store all that they had put off, and forget none.
- **Which report counts.** A survivor reports again for *e*, once it has sealed for *e*'s owners. A commit of *e* uses only those reports, and a shard takes a commit for its own only if it names the epoch that it last reported for.
  L's old owner, if it is alive, reported for *r* at most.
- **Replays that differ.** The gate on results is unchanged. A survivor's checkpoint has the old L's words, and is doubted when it is restored, as ever. An image used to leave out the hashes of values which
  its commit would put in their homes' checkpoints. A home may now stay behind, so it keeps them.
- **The end.** A partial commit says nothing of the whole run, so the count of quiet epochs starts again.

`PartialCommitTest` plants bugs in the sealing, the covering and the forgetting, and `DivergenceTest` has replays that differ across such a commit.

**A bug on the way.** A host that missed the view of *r* made its shards in *e*, and they reported for *r*. Two of 2,300 existing schedules stuck on that.

## What is left
- Futures are forgotten, and a run ends, only by full commits. Those need a gap between losses as long as a restore and a checkpoint. A run that is full or finished has little to store, so 2 s was enough.
- A new leader that finds a node lost does not know of the call, and abandons the epoch.
- Results still wait until all replays agree at one time. Each shard keeps what it has compared, but the coordinator asks all of them again after each loss. Releasing earlier results sooner would need each
  doubt to name its loss, and the word of the node that was lost next. In the runs above, the longest wait was about the time between two losses, so we left it.
