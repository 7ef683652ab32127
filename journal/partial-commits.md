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

**Another.** On real nodes that were overloaded, a round was carried through a dozen losses. Its layers were in no ledger, so nothing repaired them, and it then committed some that had no holder left.
A round is now abandoned once one of its layers has lost two holders. Having the shard store that layer again would keep the round, but it no longer has the bytes.

**Two more.** A survivor with nothing to add reports for *e* as soon as it hears of it. `EagerWorkersTest` runs a shard in the middle of its host's handler, before `Reporter` had seen *e*, so the report was dropped, and the run stuck.
A real worker waits for the host's lock there. `Reporter` now keeps a report that is ahead of it. And a call that no host had heard was carried too, so the recovery's own view called for checkpoints just as the replay began.
`LongCallTest`, which drops every such view, never recovered. A round is now carried only if some host has said that it has begun.

## Why a worker every 2 s still misses 1.5 times
In the simulator the run mostly waits for verdicts. Each recovery also puts the next search for moves off by 2 s, so new nodes stay empty while old ones gather a dozen shards.
We changed those constants for one run each, with 600 periods and seed 1.

| change | time, against 38.7 s |
| --- | --- |
| None | 2.64 |
| The search waits 0.5 s after a change of owners | 2.49, with a wait of 3.1 s for one result |
| Judges wait 0.2 s instead of 0.6, and the leader 0.1 s instead of 0.25 | 1.92 |
| Both | 1.78 |

None was kept. Even both miss the target, and such timeouts would evict a real node for a pause of half a second.

We then expected real processes to wait for verdicts too, and their trace does give a third of the path to `failover`. But the machine's CPU time showed the 24 cores about nine tenths busy, since the main job has tasks to get on with.
The run took 77 s instead of 43, and 600 more core-seconds, which is 16 for each machine that was replaced. One new worker, watched thread by thread on a busy machine, spent 5 s on starting and 4 s on compiling,
and had run the program for only 2 s of its first 16. Its life is 36 s on average. The rest presumably goes on work that is lost, and on a checkpoint after every loss.
So this row depends on what a cold JVM costs. An idea that was not tried is to keep the shards on the servers while workers keep going, and have the workers only borrow tasks.

## What is left
- Futures are forgotten, and a run ends, only by full commits. Those need a gap between losses as long as a restore and a checkpoint. A run that is full or finished has little to store, so 2 s was enough.
- A new leader that finds a node lost does not know of the call, and abandons the epoch.
- Results still wait until all replays agree at one time. Each shard keeps what it has compared, but the coordinator asks all of them again after each loss. Releasing earlier results sooner would need each
  doubt to name its loss, and the word of the node that was lost next. In the runs above, the longest wait was about the time between two losses, so we left it.
