# A gate that waits only for witnesses

**[One round](#one-round) is built. [Asking only witnesses](#who-is-asked) is still a design,** and [taints](tainted-results.md) have since taken its place. [The plan](night-and-sharing.md) has its steps. The tables were measured on throwaway patches of `505b6631`, in the simulator of whole nodes. **The arguments for safety are reasoning.**

**Problem.** After any change of owners, `ReplayGate` saved nothing until two rounds of reports from every owner agreed. On 499 machines that took up to 12 s.

## Where the time goes
A job with hubs and rounds ran on voters that were twenty times as slow as the other nodes, and one node without a hub was killed. These are the longest waits of a result between being published and being saved, in seconds, for seeds 1 to 3.
Before the loss they were 0.06 to 0.10 on 50 nodes, and 0.10 to 0.14 on 400.

| | 50 nodes | 400 nodes |
| --- | --- | --- |
| today | 0.28, 0.08, 0.24 | 0.97, 0.47, 0.90 |
| one round (seed 1) | 0.25 | 0.86 |
| one round, and a host reports at once when it has agreed | 0.25, 0.07, 0.19 | 0.20, 0.24, 0.80 |
| that, and also when its count of saved results changes | 0.27, 0.08, 0.22 | 0.21, 0.23, 0.17 |
| that, and only witnesses are asked, as an oracle knows them | 0.24, 0.07, 0.23 | 0.21, 0.23, 0.17 |
| no gate, which breaks the promise (seed 1) | 0.11 | 0.20 |

**We had blamed the second round, and it is the smallest part.** A host's answer waits for its next turn to report, and those turns are a millisecond apart for each node in the cluster.
A publisher also answers with a count that a `Save` in flight then outdates, and nothing prompts it again. With both mended, the gate costs next to nothing on 400 nodes.

**Asking only witnesses gained nothing more here.** They were 5 to 14 hosts of 400 after one loss, but 442 of 500 after a tenth of the nodes were cut off. Its gain is where some other host is slow, paused or in a long call, and on a leader that is short of core.
So it comes last, and the first three rows can land without it.

**The gate is not why a cut costs more in a larger cluster.** A cut of a tenth stopped results for 1.1 s on 125 nodes, 4.2 and 1.4 s on 500 with two seeds, and 6.5 s on 1,000. With the mended gate the 4.2 s were 4.6.
Its trace shows one successor that took 3.4 s to fetch a checkpoint, of which a holder was live. We guess that it waited for a dead holder or corner, until the store tried another way. That is a step of its own in the plan.

## The promise
Saved results are those of one history. A lost incarnation leaves three kinds of *trace*: words in inboxes, values of futures that others have seen, and saved results. No new result may be saved until the replay has agreed with every trace that could reach a result.
A *witness* of a shard is a host that has a trace of it.

## One round
The second round is there because a home signs for a sighting as soon as it gets it. So a witness can say that it is done, after the home has said so, while the home still owes the comparison.

**A home now signs only once it has compared** all the sightings that it has heard, as far as `FutureTable.hasComparedSightings` requires today. A witness's agreement then includes the home's part, and stays true until the next recovery. So one report from each host is enough.
A signature waits only for a replay, and objects run on while the gate is closed, so nothing deadlocks. If the home is lost after signing, that is another recovery, and the witness doubts again.

One case differs. A sighting whose caller is a child that the replay has not yet made is not waited for, today or afterwards, but today's second round waits for it if the child happens to be made between the rounds.
It is still compared before the new value can leave the home, since the home keeps it.

This took about twenty lines, in `BatchReceiver`, `CatchUp` and `Shard.leave`, and passed `DivergenceTest`, `BystanderTest` and `WithheldResultsTest`. **So did one round with the old signature, which is unsafe.** No test covers the second round today, so write the first plant below before changing anything.

It deletes `Direction.Poll`, `Status.poll`, `ReplayAgreement.valuesAwaited`, `ObservedValues.everExpected` and half of `ReplayGate`. A host reports its agreement in a message of its own, `Agreed(epoch, savedResults)`, whenever either changes while the gate is closed. Its status repeats that.

### As built
- The gate never takes an answer back. `Agreed` may overtake a status that lingers, so it keeps each host's highest count for the present owners, and a running sum. An answer costs it constant time.
- A host can't see the gate. It sends `Agreed` during an epoch that began with the gate closed, after a `Withheld`, and after a new coordinator's view. Otherwise a run with a thousand publishers would send one for each saved result.
- `everExpected` had a second use, which the design missed. A home that is restored from a checkpoint may owe comparisons for which no witness waits any more, so its host must not answer for it in a long call. That is now a flag, which is cleared once all is compared. Before, one sighting ruled out the proxy for good.

The job of the first table now waits 0.11 s after the loss on 50 nodes, and 0.20 s on 400, with seed 1. That is as with no gate at all. The leader's reports had changed too, so not all of the gain is this step's.

**Asking only witnesses is not next.** In the main job every owner is on the loop of feedback, so a host that is too slow to answer has stopped the results already. It would help runs with independent parts.

**The test** is `DivergenceTest.ofAValueSeenFarAway`. With the plant "a home signs at once", a result of the second history is saved. Four tries at it saved nothing even with the plant, and so would have proved nothing.
We blamed the task, the delay and a planned move in turn. The cause was that the lost shard was recovered on its reader's node, whose one answer covers both. The test now chooses the node.

## Who is asked
A lost shard can't say who its witnesses are, and neither can a home, since values travel on inside other shards' batches. But **each host knows what it has seen:** `ReplayCheck.sources` lists the senders of its inboxes and the homes of its sightings, however those came. So the witness keeps the record.

| a host is | what the coordinator has | it is asked |
| --- | --- | --- |
| *open* | nothing | after every recovery |
| *closed* | its *sources*, as a bit for each shard | if one of those has been recovered since the host last agreed, or if it has published |

- Every host begins open, so the start of a run waits for nothing. It is open again for a new coordinator, and whenever it gains a shard.
- A host whose sources have not grown for a second sends `Close(term, number, sources)`. That is a promise to the coordinator of that term, and binds the host from before it is sent.
- A closed host that meets another source **holds all its output,** sends `Reopen(term, number)`, and goes on at the answer. The coordinator answers only after it has marked the host open. A view of a later term releases the host too, since the earlier leader can then commit nothing.
  Output is every packet of its shards to other nodes, and every report of a result or a checkpoint. `PacketRouter` is the one place for the packets, except for a `Relay`'s. The source is noted on the shard's thread, before the words or the value are used.
- The coordinator takes a host's messages by their numbers, so a late `Close` can't undo a `Reopen`. A host that has had to reopen waits twice as long before it closes again, so a program whose graph keeps changing just stays open.

The gate is a predicate, and is evaluated again whenever a host agrees or reopens. **It is open if every host that is asked has agreed with the latest recovery, and their counts of saved results add up to the ledger's.**
A host that has ever offered a result is asked, and so is every host with a recovered shard, so the sum misses nothing. Neither the sources nor the counts are in the ledger: a new leader asks everybody once.
For 1,000 hosts and 8,000 shards the sources take a megabyte, and a loss of nine shards costs 9,000 tests of a bit.

### Why that is safe
Take a trace of a lost incarnation on host H, at the moment when a new result is proposed.

1. If H is open, or the shard is among its sources, H has been asked, and has compared the trace.
2. Otherwise H met the source after its promise, and has not been released. So nothing that depends on the trace has left H. Before it is released the coordinator marks it open, which closes the gate until H has compared. If H dies first, the trace dies with it.
3. A witness B may pass a value on to C after C has answered. B's own comparison covers that value. If B is lost before that is done, B is among C's sources, so C is asked again, and sends its sightings to every home that has ever restarted, as today.
4. A saved result is compared when its shard publishes it again, and the sum is short until then.

A wrong replay may thus have a result saved before an unreleased host finds the difference and fails the run. That result and all earlier ones are still of one history, since the other history never left that host.

## Planted differences
Each needs a program whose replay differs, and a second publisher that the difference reaches first. With the plant, results of two histories must be saved. Without it, the run must fail before that.

| plant | schedule |
| --- | --- |
| A home signs at once. | The sighting reaches the home after the home has reported, and the value's replay is slow. |
| Sources leave out the homes of sightings. | The value reaches its only reader inside a third shard's request, and that shard is lost too. |
| A closed host does not hold its output; and again for each of a batch, a value, a result and a checkpoint. | It gets a new sender's first words just before that sender is killed, and `Reopen` is delayed. |
| `Reopen` is answered before the host is marked, or does not close the gate. | The same. |
| A host that gains a shard stays closed. | A witness is handed over, and then its sender is killed. |
| A new coordinator takes a `Close` of an earlier term. | It is delayed across an election, after which the host has met a new source. |
| Publishers are not asked. | The only trace is a saved result. |

The random schedules also need a checker that knows all shards' sources, and objects if a `Save` is proposed while any host has let out something that depends on an uncompared trace.

## Bounding the group's replay
The replay of 11 s came from 27 s without a commit. A due checkpoint no longer waits for [moves](handing-over-a-shard.md), and survivors carry their checkpoints through an ejection as through a loss.
Beyond that, a dedicated hub should always have a successor, and get another in the same decision that loses one, since today it must ask and wait its turn. Its interims then go on without any commit, and keep its replay under the 1.7 s that `CheckpointScheduler` allows.
Test it with a run in which no commit can succeed for 30 s. If standbys are removed for other shards, keep them for these.

## Rejected
- **Asking only a lost shard's receivers.** Holders of its futures have seen its history too.
- **Recording each link and subscription at the coordinator before its first use.** The first period would wait for the leader at every hop, for some hundred thousand records.
- **Stamping batches and values with the latest recovery that influenced them,** so that older results are saved at once. In a job with feedback every result is influenced within two periods, and the stamps would have to pass through fused slices, tasks and checkpoints. It could later free the independent parts of one run.
- **Summing the answers in a tree.** An answer costs the leader about 20 µs, so a thousand cost 20 ms, and a node in the tree would be one more that the gate waits for.
