# Handing a shard over whole

**This is built, but for links that keep their numbers.** [Another rule](losses-among-hundreds.md#moves-that-dont-repay) says when a move repays. [The last section](#as-built) says where the code departs from this design, and why. The argument for one history is reasoning, and its plants are tested.

**Problem.** A planned move is a recovery with a head start. The old owner runs on after its last interim checkpoint, so the successor replays that stretch, its receivers compare, and [the gate](a-local-gate.md) withholds every result of the run.
On 499 machines, four of the longest waits for a result followed a planned move. Moves also end the epoch, and a call for checkpoints waits for them: one run committed nothing for 27 s, and then replayed 155 periods.

**Decision.** The owner *seals* the shard: it takes a last image, and that incarnation never acts again. The successor goes on from exactly that image. There is then one history, nothing to compare, and no reason to close the gate.
Any start from another image is a recovery, as today.

## State
- `Owner` gains `since`: the incarnation in which the shard last started from anything but a sealed image. A handover raises only `incarnation`, and a recovery sets both. A stored zero is read as `incarnation`.
  `incarnation` goes on fencing packets. **Everything that now means "may have gone back" reads `since`:** `ReplayCheck`, `ReplayCheckProxy`, `ReplayGate.see`, `Links.follow` and `Links.resume`, and the choice of `WaitKind`. A host that has missed views still sees from `since` whether a recovery lay between them.
- `RunCommand.Cause` gains `HANDOVER`, and such a `Move` names the incarnation that was sealed. The ledger applies it only if that is still the shard's incarnation. `PLACEMENT` stays for a first placement, and for moves that are recoveries.
- The sealed image is an interim checkpoint (`StandbyState`), marked as final. It has the logs already. It gains each log's first batch number, and the owners that the shard had finished comparing with (`ReplayCheck.settledEpoch`).

## Messages

| step | who | what |
| --- | --- | --- |
| 1 | coordinator to owner | `Successors(moving)`, as today. The owner sends interims and runs on. |
| 2 | successor to coordinator | `Prefetched`, as today, but only once it has also loaded the program and restored the interim once. That shows that the shard fits, and compiles the restore. |
| 3 | coordinator to owner | `Seal(shard, incarnation, successor)` |
| 4 | owner to successor | Between two slices the owner flushes, takes the last interim, enters `SEALED`, and sends the image. It keeps a copy. Or it answers `Refused`, and runs on. |
| 5 | successor to coordinator | `Holds(shard, incarnation)`, once the whole image is in its memory. It may not drop that for lack of room. |
| 6 | coordinator | One `Reassign` for all the shards that are held, within 50 ms of the first. |
| 7 | successor | It starts from the image. If it has not got it, it says `CheckpointLost` for a handover, and the coordinator proposes a recovery of that shard alone. |

| state of an incarnation | takes packets | runs, sends, reports results | next |
| --- | --- | --- | --- |
| `RUNNING`, `COPYING` | yes | yes | `SEALED`, or dismissed |
| `SEALED` | no, and acknowledges none | no | only dismissed |

**There is no way back from `SEALED`.** If no `Holds` comes within 0.5 s, the coordinator hands the shard to its own node, which starts a new incarnation from its own copy. The ledger lets only one of the two entries apply.
A host lists its sealed shards in each status, so a new leader does the same. If the owner dies first, the shard is recovered. A sealed shard stands still while there is no leader, but nothing is saved then anyway.

The owner refuses while its `Arrears` are not empty or it has sightings to compare, since it is then still replaying, and while the last image would be over the 16 MiB of one offer. The move is then dropped, unless the node is draining, in which case it is a recovery.
A [slow node](one-rating.md) is never asked: its shards are recovered, since it may need seconds for an image.

**Links keep their numbers.** Today a new incarnation numbers its batches from zero, and sends its whole log again. After a handover both ends keep their counts, since `since` has not changed. Each sender probes the new owner, as `OutLink.follow` does, and sends only what the image lacks.
Nobody trims a log, so a loss of the successor before the next commit is an ordinary recovery.

**Checkpoints come first.** No `Seal` is sent while a call is out, or within a second of one that is due. A call never waits for copying, which starts again on top of the new commit. If a call falls due while a shard is sealed, it goes out with the view of step 6, so it is at most 0.5 s late.

## Why there is one history
Let S be the sealed image. We need that *everything that any other party has had from the old incarnation is something that S has done too.* The successor then only extends what was seen.

| way out of a shard | why S covers it |
| --- | --- |
| Batches, also those that wait in a `WriteCoalescer` | A batch is logged before it is sent, and S has the logs. A fused slice ends before the image is taken. |
| Values of futures, also in a `Relay`'s cache | They were settled before S. One that is in flight is dropped as fenced off, and is asked for again. |
| Results | S has the count of those published, and all that are unsaved. The ledger refuses a late `Save` of the old incarnation, and the successor offers it again. |
| Acknowledgements | None is sent after S, and senders go back to their logs' starts for a new owner anyway. |
| Lent tasks | A task is pure, and a result that an object has seen is in S. Loans that are out are computed again. |
| Printed lines | They are numbered, and S has the counts. |

The other half is that *no comparison is dropped on the way.* The successor doubts every source whose `since` is later than the image's settled epoch, as a restore does for all sources. Its host is [asked by the gate](a-local-gate.md) like any that has gained a shard.
So a recovery that lies between steps 4 and 7, or that was still being compared, is compared in full by the successor.

Last, *the ledger says `HANDOVER` only after S is final,* since `Holds` follows `SEALED`, and *only S is started under that word,* by step 7. A restarted successor has a new node number, so it is a lost owner.
A fault of the machine that takes or restores S is like any other wrong bit in a shard that is never replayed. Only spot checks and twins look for those.

## Planted differences
Each is a `Patch` on the built code, with a program of `DivergenceTest` whose replay differs. The run must save results of two histories with the patch, and must not without it.

| plant | schedule |
| --- | --- |
| A sealed shard runs one more slice. | Any handover. The receiver's hash must fail the run, or `SameAnswer` must. |
| A sealed shard resumes when its timer runs out. | `Holds` is delayed by 2 s. |
| The successor falls back to the committed checkpoint in silence. | Its image is dropped after `Holds`. |
| `Reassign` is proposed on `Prefetched`. | `Seal` is lost. |
| The successor doubts nothing. | A fickle sender is killed between steps 4 and 7. |
| A host compares `since` only with its previous view's `incarnation`. | It misses the view of a recovery, and gets that of the handover after it. |

Two checkers belong in every random schedule: no packet leaves an incarnation after its seal, and a run without losses serves each request exactly once. `Preemptions` should strike at each of the seven steps.

## When a move repays
With handovers, a move costs the last image, two hops and one commit, and then a spell in code that may be cold. `ShardLoad.moveStallNs` becomes that, and no longer a replay.
A round of moves goes ahead only if its gain, over the shorter of ten seconds and the run's age, exceeds twice the longest stall in it. The next round waits twice as long whenever the run's pace did not rise after this one.
That one rule should replace `BALANCING_GAP_NS`, `areMovesDear` and `STALL_PER_REPLAY`. Judge it on `million-short`, where no moves at all took a request from 335 ns to 252, and on the short night, where no moves took it from 29 s to 40.

## What it deletes
`Handovers.areImminent` and its patience of 8 s, the conditions on moves in `Coordinator.moveOrCall`, `PreCopier`'s weighing of a move against a replay, and the advice that a long call stops all saves after a *move*.

## Rejected
- **Only leaving the gate open for planned moves.** The old owner has run on, so there are two histories.
- **Moving only at a commit, from the committed checkpoint.** Shards don't stop at a checkpoint, so that is a replay too.
- **Storing the sealed image on three disks first.** It adds a sync to the stall, and protects only against a replay.
- **Unsealing on a timer.** The ledger may name the successor at any later time.
- **Letting the two hosts agree without the ledger.** Every sender must learn of the owner, and a new leader must know whom to replace.

## As built
| the design | the code | why |
| --- | --- | --- |
| A sealed shard is a new state. | It is dismissed, as a fenced copy is, and its host remembers why. | Every path already stops at a dismissed shard: fused turns, shared tasks, relays and uploads. |
| If no `Holds` comes, the owner takes the shard back from its own copy. | After 2 s the shard is recovered. | The owner keeps neither its committed layers nor earlier interims, so its copy is not whole. It takes a lost packet or a lost successor to get here. |
| A `Move` names the incarnation that was sealed. | It does not. | A `Reassign` applies only in the epoch that it names, and the coordinator has checked the incarnation in that epoch. |
| The image says how far the shard had compared. | A successor doubts every sender that was ever recovered, as any restore does. | That costs one mark for each such channel, and nothing in a run without losses. |
| The owner refuses while it has sightings to compare. | It refuses only while it has `Arrears`, or owes a receipt. | Sightings are in the image. Those two are not. |
| A move whose image is too large is dropped. | It goes ahead from the checkpoint, as before. So does one that can't be sealed for 8 s. | Moves for memory and for hubs must happen, and the placer already prices the replay of such a shard. |
| A call never waits for copying. | A call that is due waits 0.25 s for copying, and as long again for images. | Where calls follow commits at once, no shard would ever be sealed. |
| The successor restores an interim once beforehand. | A moving shard takes no interim but its last. | Each interim carries the logs again. |

`Report.Handover` stands for `Holds`, `Refused` and the lost image. Hosts repeat it with each status, which is all that a new leader needs.

**One way out of a shard was missing from the table above.** An image may hold a finished task as not begun, and the successor would compute it again. A moving shard's images kept all results that had a cost, so the last image now keeps them whatever they cost.
A replay that agrees is invisible, so `HandoverTest` also counts the tasks that are computed and the results that are published, with handovers and without. They are equal, and more tasks are computed if the last image is written as a checkpoint is.

**The plants** are in `HandoverTest`. Its machines compute otherwise from the moment of the move. Without a plant the run finishes, or fails with one history saved. With it, results of two histories are saved.

| plant | covers, of the six above |
| --- | --- |
| A sealed shard is not dismissed, and its image is a second late. | running one more slice; resuming on a timer |
| A successor starts without the image, on an entry that says `HANDOVER`. | the silent fallback; proposing before the seal |
| A successor doubts nothing. | the same |
| A host overlooks a recovery that a handover has followed. | the missed view |

The same class orders up to 40 handovers at random moments of random schedules of faults, as a deposed leader might. `SchedulesTest` had 2,758 entries of handovers in 1,777 runs, and only about 60 other planned moves or placements after the first.
The checker that no packet leaves after a seal was not built, since packets that were sent before it may still wait in a `WriteCoalescer`.

**Links don't keep their numbers yet.** The successor sends its logs again from batch zero, and receivers drop the words by position. By the fleet's bytes for each result, a shard of `night` has about 1.5 MB of logs, so that should cost a move some 75 ms. That is a calculation.

**A move's price** is now twice the cost of its last image, if that would fit, and otherwise a replay and the resending of the shard's inflow.

**On real processes,** `medium` on four overloaded nodes finished, and all 32 entries of planned moves in its log were handovers. One round took nine entries, since its shards were sealed 0.1 to 0.4 s apart, and a sealed shard waits only 50 ms for the others.
Each entry is announced to every host, so a large cluster may need a longer wait. That has not been measured.
