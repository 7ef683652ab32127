# Staggered checkpoints: what need not be stored

This is a design. [A simpler stagger](#what-was-tried) was tried, and is not in the engine. [The plan](plan-for-speed.md) has its steps. A figure is marked *measured*, *computed* or *guessed*.

**Problem.** Checkpoints cost 156 ns a request at a million objects. On `night` they are 273 of the 578 KB that a node sends in a period (measured). Most of that is queued requests and tasks' arguments, which a replay could make again.

**Decision.** Within one epoch, **senders take their checkpoints first and receivers later**, and a receiver leaves out whatever was sent after its sender's checkpoint. The older checkpoint that lineage needs is then simply
the sender's part of the same commit. No second one is kept, nothing runs in a scratch copy, no chain can go round the program's loop, and **no survivor rolls back**.

| what | is stored |
| --- | --- |
| requests that were sent after their sender's checkpoint | no |
| requests sent before it, and not yet served | yes, but the receiver waits a while so that few are left |
| queues within a shard | yes, but [running on demand](queues-in-blocks.md#serving) keeps them empty |
| a task's argument | once, if a checkpoint finds that its result is still needed |
| a task's result | no, as today, up to 4 s of work for a shard; now also if it was awaited. It is still stored if it is a failure, which was counted, or was put in a message, or is under a quarter of its argument, or its shard's tasks are too short to lend. |
| objects and channels that have not changed | by name, in [groups of 256 slots](#groups-that-have-not-changed), and without being read |
| an array's tail of zeros | as a length. A stale tail is the program's to read, so it stays |

## Why arguments stay
We set out to recompute them. An argument comes from its caller's state, so making it again means running the caller from an older checkpoint. There the caller holds older tasks, and waits for their results
before it gets to ours. Those need their own arguments, and so on back to the start of the run. A policy of `night` always holds 100 periods of tasks, so that chain never ends.

Arguments are 10.8 bytes an assessment (measured), so 157 KB a node and period for three copies (computed). That leaves at most 116 KB to save, and we expect about 90. **So `night` gets to about 490 KB, and the
target of 300 is out of this design's reach.** It would take one hop for assessments, two copies of arguments, and less lending.

## The rule
The commit's invariant does not change: *every word is in its receiver's checkpoint, or in its sender's stored batches, or will be made again from its sender's checkpoint.* Today a receiver also stores words of the third kind.

1. **Stamps.** A batch is stamped with the open epoch if it was *made* after its sender's checkpoint of that epoch. The stamp follows from the batch's number, so resending does not change it. Its blocks keep it.
   Blocks of different stamps are never joined. Words that are handed to another shard without a batch have no stamp.
2. **The receiver** of epoch `e` leaves out each queue from its first block with stamp `e` to its end. It records the channel as received up to there, with that block's start hash. A block loses its stamp
   once any of it is served or sorted, and so does the copy of its rest. **A merge's row always keeps its first unserved request or mark,** since the merge has read that key. The block is cut after it, and that much is hashed.
   The futures in what is left out still go to the image's `CellWriter`: pins are made from that, and `FutureTable.save` drops from the live table what it is not given. Its census counts as busy.
3. **For each link** it records two counts. `covered` is the batches before the first with stamp `e`, or all that it has applied if there is none. Its acks report that as checkpointed. `taken` is all whose notes it has had.
   Both hold only for that incarnation of the sender.
4. **The sender** never trims a batch that it made after its own latest committed checkpoint. Earlier ones go as today: at the commit, if the receiver covers them. The rest it has stored.
   So `OutLink.seal` caps `coveredAtSeal` at `endAtCheckpoint`. Today it takes all that was acked before the receiver's checkpoint to be in it.
5. **A restored receiver** is sent all from `covered`. Of batches before `taken` it applies only the futures and the wired channels' segments and marks, since it has had their notes. Repeats are dropped by position.
   **Its link goes on from `covered`.** Its acks, and the `covered` of its next checkpoint, count only what it has applied since, and never jump to `taken`.
   Skipping the notes is only a precaution: `BatchAssembler` already allows any note to be applied twice.

Nothing is left out of an interim checkpoint, of a child's or a reply's channel, of a merge's sorted round, or of a channel that [two copies](copies-of-a-shard.md) send on. There one copy's words could be
left out after the other's were dropped as repeats, and the second would then resume beyond a gap.

## Groups that have not changed
*For objects, this was [built in another way](idle-objects-in-checkpoints.md), which needs no versions.*

A group's image may be named in place of being written only if all of these hold:

- **Nothing was left out of it.** The next checkpoint's `covered` lets the sender trim those words, so it must store them, even if nothing has touched the group.
- **It has not changed since the image that this one builds on.** A bit that each checkpoint clears would forget the changes before an abandoned or an interim one. So a group keeps the number of its last change.
  Credit, a halt's note, a child's release and a commit that forgets a channel are changes too.
- **What reading it would have found is reported all the same.** Today that reading marks references to children (`ShardExternals`), and finds the futures, tasks' results and shared parts that are still held.
  Whatever it misses is collected. So a group keeps those lists from its last reading, and gives them to every checkpoint. One that holds a shared part is always read.

## When a shard takes its checkpoint
The plan gives each shard a *rank*: the greatest depth of its objects in the graph of requests, with each cycle taken as one object. Hubs that send and hubs that merge no longer share shards. A shard waits only for lower ranks, so no two wait for each other.
After the call it goes on running, and takes its checkpoint at the first of these:

- The links from lower ranks that brought seven eighths of the last epoch's bytes have brought a stamp, and seven eighths of what came before those stamps has been served. A shard that has had under 64 KiB from them does not wait.
- It has sent more to lower ranks since the call than waiting would spare. Those are replies, which it must store as batches in flight.
- The call is urgent, as it is for an idle run, and becomes when any node stops objects for lack of memory.
- It is the home of a value that mentions another future. A shard that has taken its checkpoint refuses such a parcel from one that has not.
- The call's deadline has passed, which is one interval between checkpoints, and at most 1.5 s. A shard counts that from when it hears the call, and has a timer for it, since it may be idle.

Today only the coordinator knows that a call is urgent, so `Direction.Standing` must carry that, and be sent again when it changes. A shard claims room for its image only once its wait is over.

**This timing can cost bytes, but never safety:** shards already take their checkpoints at any times within an epoch. So it lands as a commit of its own, before rules 2 to 5.

## What a recovery replays

| lost | what happens |
| --- | --- |
| a receiver | It starts from its checkpoint. Its senders send their logs, which now hold what was left out. |
| a sender | It starts from its checkpoint, which is older by as long as its receivers waited. They drop its repeats. |
| both | The sender makes again what was left out. It starts at or before the receiver's position, so there is no gap. |
| a task's shard | It runs the tasks again whose results it still needs, awaited ones first, and may lend them. |

The price is that of a longer epoch: about 1 s more to replay upstream on `night`, where a policy has some 16 periods queued (computed for a run of 25 s), logs that live as much longer, and more epochs that a fault abandons.

## Why the promises hold
- **Exactly once.** For a channel, let `S` be the sender's position in its checkpoint and `R` the receiver's. What is left out was made after `S`, so a word before `S` is stored just as it is today. A word after both is in
  the live sender's log by rule 4, or that sender was lost and goes on from `S`. To the protocol, this is a schedule in which those words came after the receiver's checkpoint.
- **The sender can replay,** by the same argument for its own inputs. The induction is on the order in which words were first sent, so loops in the graph don't matter.
- **`ReplayGate`** holds results until replays agree with every *trace* of the old history. A word that was left out leaves no trace in a restored shard. One that was served, or whose key a merge has read, is within `R`, and so within the
  hash that `CatchUp` compares. A survivor still has all that it received, and doubts it as today.
- **Results** are stored, offered and saved as today. **Futures** are pinned as today, which is now more than is needed.
- **The end** needs epochs in which nobody is busy, so its checkpoints leave nothing out.

## Cadence
This was not built. A run with dedicated hubs [rests for 6 s instead](what-a-hop-waits-for.md#second-series).

Let `c` be the time that an epoch costs the run, `r` the seconds of replay for each second since a checkpoint, and `M` the mean time between this run's losses, which starts at 60 s. Hosts already report the first two. The interval is
`sqrt(2cM / r)`. It is shortened to keep a replay under 1.7 s, unless checkpoints would then take over a tenth of the run, and memory may call sooner. A replay is counted from the *sender's* checkpoint, and with the
time to fetch the logs. This replaces `CheckpointScheduler`'s rests. For `night` it gives 3 to 4 s, and for `million` what memory allows (guessed). Judge it only under faults.

At a million objects an epoch should then hold one period's arguments, 1.5 GB, and the objects' state: about 9 core-seconds, or 12 ns a request if it comes every third period (computed at today's 5 ns a byte, which is a guess).

## What the simulator checks
1. At each commit, for each channel: `R`, with the sender's stored batches, reaches `S` without a gap.
2. No live sender has trimmed a word that its receiver's committed checkpoint lacks.
3. The hash in each checkpoint is that of the reference's stream at that position.
4. No note is applied twice by one line of incarnations, and no future that a log mentions has been forgotten.
5. `LocalRecovery` is unchanged: only a lost node's shards start again.
6. Coverage: words were left out, and then their sender, their receiver, and both were lost, before and after the next call. The wait is drawn at random, from none to the deadline.

Plant six bugs, and see each caught: a stamp given at sending, a trim beyond the sender's checkpoint, a partly served block left out, a group named after words were left out of it, a restored link that covers `taken`,
and a merge's first request left out, with a replay that sends a lower key.

## Rejected
- **Keeping older checkpoints and their inputs,** and recomputing in a scratch copy. It saves the same bytes, but needs retention across epochs, a bound on the chain, and pins for futures that are long gone.
- **Aligned barriers.** Holding a fast sender's words until the slowest's barrier comes can deadlock with a merge or a `Selective` object.
- **Draining queues before a checkpoint.** It empties the pipeline that hides faults.
- **Checkpoints at each shard's own pace** [lost before](independent-checkpoints-or-epochs.md).

## What was tried
The stagger was built, and left out, since it showed no gain and had not met real faults. `git diff 1fdea116 f088410f` is its code. [A million objects](million-profile.md) wait for the disk, so try it there next.

- **No ranks.** A shard waits only while it has lately received four times what it has sent, and twice what it would store. It stops when an eighth of that is left, after 1 s, after 0.1 s in which nothing
  happens, when its node lacks room, or when it sends a value that others would refuse. So neither the plan nor the coordinator changed.
  A first version judged the traffic once, at the call. The shards of `transpose` then waited too, and its fullest node held 44.7 MB where a test allows 37.7.
- **The stamp is in the inbox,** with the position at which it began, and not in each block. The hash at the cut is found by subtracting that of the rest. Every queue keeps its first request. Packed blocks are stored whole.
- **No `taken`.** A restored receiver applies the notes again, which is harmless.
- **A checkpoint that is taken after a loss, for the epoch before it, leaves nothing out.** The link from a replaced sender no longer shows which batches had the stamp. That is reasoning, and no test reaches it.
- The simulator does not check the six invariants one by one. `InboxTest`, `MergeTest` and `LinksTest` have the cases of the six bugs, and `StaggeredCheckpointsTest` plants one and loses each end.

**No gain in CPU has been shown.** `flood`, cut to 120 periods, ran twice each way in turn, on two nodes of two cores of an overloaded machine, with the right bytes. The nodes wrote 19.0 and 13.9 bytes a request
without the stagger, and 12.1 and 12.4 with it. A request took 181 and 167 ns without it, and 176 and 204 with it. It has not been run at a million objects, or under faults on real processes.
