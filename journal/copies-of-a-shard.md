# Copies of a shard

This is a design, and is not built yet. [The plan](plan-for-speed.md) has its steps. A figure is marked *measured*, *computed* or *guessed*.

**Problem.** Three needs look alike. `region-450` sends 50 million assessments from one core, which is 13 to 25 s of `night`'s critical path. Losing the group or the busiest book stops results for about 5 s (both measured).
And a wrong bit can be caught only by computing something twice.

**Decision.** A copy is **an ordinary shard that has the same objects as another**. It has its own number, owner, incarnation, links, logs and checkpoints. So fencing, epochs, recovery, moves and finding the end work on it unchanged.
One shard of such a *family* is its *lead*, and the others *follow*. Each gets all the family's input, and has a *share*: the shards that it sends to. Its other channels are *muted*.

| use | shares | on a loss |
| --- | --- | --- |
| splitting a sender | disjoint, and together everything | The lost one is restored, like any shard. |
| a live standby | both have everything | The lost one is deleted, and the other leads. |
| a spot check or an audit | nothing; it is detached, and reads a recording | It is dropped. |

A family is either split, or a lead with one standby, and never both. A promoted standby has no log of the digests that other followers may lack.

## What it costs
Counted in `night`, seed 1, on 600 nodes. An *even part* is a 600th of all assessments.

| | receivers | strikes in | assessments out | even parts |
| --- | --- | --- | --- | --- |
| `region-450` | 809 | 63,379 | 49.6 million | 25.6 |
| `region-451` | 498 | 62,562 | 30.2 million | 15.5 |
| `region-269` | 615 | 42,978 | 25.3 million | 13.1 |

A prototype ran all of `region-450`'s strikes, with a digest of every send, and twelve channels in thirteen muted. It took **0.20 to 0.24 s** (measured, four times). On the VMs that region costs 16 s, so each of 13 copies needs about 1.7 s,
if its core is half as fast (computed). To hold every region to two even parts takes 76 more copies of 39 regions, 18% more strikes, and 6 core-seconds of muted sends in the whole cluster (computed). In `million`, regions share their policies' shards, and the busiest peril
sends less than a node's part of the bytes, so nothing is split (computed).

## Which objects may be copied
Those whose classes can't reach `Future.get`, `Idem.task`, `Idem.spawn`, or a request that returns a future. The verifier finds that in the call graph that it has for waits, and the engine fails the run if it was wrong.
So **a family is the home of no future, task or child**, and children are placed only on other shards. Today that rules out shard 0, which is the home of the wiring's futures, and every shard below `Plan.childShards`. A copy may pass futures on, which it pins as any shard does. It may call `Idem.serve`, publish, and reply: replies are channels like others.
Perils, regions, books and the group qualify. The catalogue and the policies don't. The partition keeps the two kinds of hub apart.

## One history
Receivers hear different copies, so a program or a machine that is not deterministic could give results of no single history. We prevent that at the source: **no word leaves a follower until its lead is known to have made it too.**

- An object of a family folds all that it sends, muted or not, and all that it publishes, into a *digest*.
- A *point* is the end of a request or of `nextSender`, or a call of `Idem.serve`, if anything was folded since the last point. So is a halt, and the first place where the object could be suspended after 4,096 sends. Points must be the same in every run, and after a restore.
- At each point the lead appends the digest to an ordinary channel from that object to its followers. That channel has credit like any other, so a lead that needs no input can't run ahead without bound.
  A follower that lags is waiting for a receiver, or for input that its lead has had, so this holds the lead only where one object would have been held.
- At each point a follower waits for that digest, and compares it. A difference fails the run, and names the object and both machines. So does a run that ends with a digest unread or awaited: no later point would show that difference.
- A follower seals its blocks only at a point that has matched, and always does so if the next digest has not come. Its marks and spools wait too. All these stay through a yield, and are in its checkpoint.
- Credit holds a family's objects back only at points. Otherwise a follower could wait for the rest of a request that its lead can't finish.

That adds one hop to a follower's words. `night` sends far enough ahead to hide it, but `flood` may lose up to 1.4 s for each family on its path, at 400 hops of 3.5 ms (computed). So digests go by direct connections, and never linger. The lead's history is *the* history. A follower's inbox of digests is a trace of it, so `CatchUp` and `ReplayGate` treat a lead's replay as they treat any.

## The rest of the protocol

| question | answer |
| --- | --- |
| Identity | Objects keep their ids and rows. `ExecutionState` lists each family: its shards, their shares and its lead. Copies are numbered after the plan's shards. |
| Sending to a family | A channel has one row, and its segment is packed once and appended to each member's link. |
| Credit | A sender obeys the least of the members' credits. A receiver gives credit to each member that sends to it. |
| Repeats | They are dropped by each channel's position and hash, as a replay's are. |
| Fencing | As today, by incarnations. A receiver also ignores the words of a member that no longer has it in its share, and all that comes from a deleted one. Links to a deleted member are dropped, with its credit, or no checkpoint could be sealed. |
| Checkpoints | Every member takes its own, and a commit needs them all. A muted channel keeps only its last key and whether it is closed, so that it refuses the same sends. |
| Results, logs, counts, the receipt | Only the lead's count, and the coordinator refuses others'. A split follower keeps nothing that it publishes. A standby keeps a result's bytes until its lead has *stored* them, and then the blob's name until it is saved, as `Results` does with withheld ones. |
| The end | In the census, each end of a channel counts once for each shard at its other end. A follower that waits for a digest waits for its lead, for `StallFinder`. |
| Placement | Members never share a machine, unless there are too few. Then a standby is deleted, and split copies share. |

**Losing a lead that has a standby.** One entry deletes the lead, makes the standby lead, and abandons the epoch. That counts as a change of owner, so the gate closes. The new lead stops waiting for digests. Receivers doubt their channels from the family,
and it answers as soon as it is level, which is about one hop of work. It offers its unsaved results, and those that were saved are compared by name and hash. Nothing is fetched, restored or resent.
If both are lost, the standby is deleted and the lead restored. If the new lead is lost too, it is restored from its own checkpoint, and ignores the digests in that.

**Forking** makes a copy in a running program. Shards that may be forked keep digests from the start, and a log of those since their committed checkpoint, which their interim checkpoints hold too. Between a commit and the next call, one entry adds a shard whose checkpoint is its parent's committed one,
and gives it a share. Senders start its link with a copy of the parent's log and credit, and so does the lead with its digests. A *sender* here is any shard with a link to the parent, since the credit from its receivers is in their logs. **A sender that is restored before the next commit sends the copy what it had stored for the parent.**
The copy sends the checkpoint's stored batches that are in its share, and expects digests from where that checkpoint had got. To its receivers this is a recovery. A parent that gives a share away mutes it. Shares are only ever divided, since a muted channel has no position to go on from.

## Finding what to copy
1. **From the graph,** so that the first period has it. An object that may be copied, and has over twice a node's mean number of receivers on other shards, gets a shard of its own. The largest are divided first, until an eighth of the nodes have an extra copy.
   This finds the three regions above, and gives the first about 8 copies (computed).
2. **From the loads.** After a commit, a shard is forked if it sends over twice the mean node's bytes and eight times what it receives, and sending takes over a quarter of its core. It is divided into parts of twice the mean, and 16 at most, within the same limit.
3. **Standbys** go to the publishers and to the merges that would be dearest to replay: one for every 128 nodes, on clusters of 32 or more. They help only a hub that has its machine to itself, since any other shard that is lost with it closes the gate for its own replay.

## A second opinion
- **Spot checks and audits** record one epoch of one shard: its checkpoint, the batches and values that came, and its channels' and objects' counts and hashes at the next checkpoint. A detached copy replays that in another process, with every channel hashed and none sent,
  and compares each as it reaches its count. It has no number and no links, so any shard qualifies. It shares the restore and the muting with other copies, and needs no digests.
- **Confirming a whole run** is not done with copies. Its sides may share no checkpoint or value, and must cover objects that make futures. So it is two runs of one plan on different machines, and a result is saved when both offer the same hash.

## What the simulator checks
1. At every epoch, each channel of a family is in exactly one share, or in both of a standby pair's.
2. Every word that left a follower is within a digest that some incarnation of its lead made.
3. Only a current lead has a result saved, or is counted in the receipt.
4. With a planted difference in one member, the run fails or gives the results of one history.
5. Coverage: families are drawn at random for any shard that qualifies. A lead, a follower and both are lost, also during a fork and just after a promotion, and a paused lead comes back.

## Rejected
- **Every node recomputes its own senders.** Its 65 policies come from some 60 regions. That is 135 billion sends, and 1.1 billion strikes of 32 bytes in place of 1.2 billion assessments of 11 (computed). Copying the perils too sends each node the whole catalogue, 37 MB, in place of 21 MB.
- **Copies that take no checkpoints.** The lead's checkpoint would have to wait for every follower to pass it, and stalls and the end would need a second kind of participant. A sender's state is small.
- **Comparing histories before each save.** It costs a round trip to every copy for each result, and copies are never at the same place.
- **A silent standby.** It could not tell when to trim its logs. A hub's output is small, so both send.
- **Restoring a lost lead as the follower.** Its stored batches would arrive unconfirmed, after the gate had opened.
- **Copying objects that make futures.** A follower that lags could need a value that its lead has let go.
