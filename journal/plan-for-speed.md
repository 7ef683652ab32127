# The plan for speed

How five people build [the data path](queues-in-blocks.md), [staggered checkpoints](staggered-checkpoints.md) and [copies](copies-of-a-shard.md) side by side, in three rounds of about three hours.
[The interfaces](seams-of-the-data-path.md) have a page of their own. **Every gain here is guessed,** from the measurements on those pages.

| | today, measured | after round 1 | after round 2 | after round 3 | target |
| --- | --- | --- | --- | --- | --- |
| `flood`, ns a request on new nodes | 181 | 130 | 90 | 80 | 70 |
| `million-short`, the same, with scalar sampling | 830 | 450 | 270 | 240 | |
| with sampling in vectors | | | 185 | 155 | 180 |
| `night` on 600 machines, under faults, with vectors | 77 s | 60 s | 45 s | 35 s | 30 s |

So the steps that we can name end a little short of two targets. `night` reaches 30 s only if step 5a finds a cause for the slow hops that can be removed.

## Where round 1 ended
**It gained far less than we guessed.** The guesses for the later rounds rest on the same reasoning, so start from the profiles instead.

| steps | outcome | what to try next |
| --- | --- | --- |
| 0, 1a, 2b | [Built](stubs-as-cursors.md), with [objects in place of rows](inboxes-in-blocks.md). `flood` lost about an eighth of its CPU, with the steps below. | Fewer shards, and so fewer batches. `rally` may have become slower. |
| 3a, 3b, 3c, 4b | [Built](what-a-turn-costs.md), without slabs or a table of objects. | [A million objects' profile](million-profile.md). |
| 4a, 4c | [Tried](staggered-checkpoints.md#what-was-tried), and left out. | Time it at a million objects. |
| 5a, 5b, 5c | [Built](what-a-hop-waits-for.md). | Why the plain loop waits longer for tasks than `Lanes` does. Time `FanIn` on 600 machines, and remove it if it gains nothing. |
| 2a, 1b, 1c, 5d | Not built. No stage has a benchmark of its own. | |

Against the release, the gain is hardly more than the noise. `bench/run flood --nodes 8 --heap 2g --seed 1` ran in turn on a quiet machine of 32 cores without AVX-512, and each finished run had the right bytes:

| build | seconds | core-seconds |
| --- | --- | --- |
| `b6d3a6d5` | stopped by a limit of 65 s on the whole command, 35.8, 30.1 | 828, 706 |
| `b95b604c` | 30.6, 28.2, 28.5 | 714, 675, 684 |

In three pairs of `rally` on four nodes, a node used 5.9, 7.8 and 6.3 core-seconds and about 680 MiB, against the release's 5.2, 5.8 and 5.7 and about 490.

Rule 3 below was not kept step by step: fresh schedules and real faults ran only on some steps, and on the whole.

## How a step lands
Earlier attempts either kept the old classes and gained a fifth, or landed whole and unread. So:

1. A part is written new, beside the old, and must meet its budget in `StageBench` **before** it is switched in. The commit that switches deletes the old part. No option chooses between them.
2. The new part is first compared with the old on random streams, cut at random places: the same positions, hashes and order.
3. It then passes the simulators' tests, 2,000 fresh schedules, the fuzzer and `flood` under the standard faults. Receipts must equal those of the commit before.
   `PlantedBugsTest`, `AuditedEndTest` and `Footprint` name classes that go, so their plants move to the new ones. Somebody else checks that those are as strict. No other test changes.
4. Its gain alone goes in the journal, by three alternating runs on a fresh seed, with `tree`, `stencil`, `fanout` and `tally` beside it.

Each round ends with an independent check of the promises under load, and the last with 100,000 schedules.

## Who owns what
Paths are in `runtime/engine`, unless they name a module. The lists of parts in `ShardParts` and `ShardImage` are shared, and round 1 has [more such files](#files-that-two-steps-need).

| track | owns |
| --- | --- |
| 1. Sending | new `blocks` and `sending`; `calls/Stub*` and `Outlet`; in `channels`, `Outbox`, `BatchAssembler`, `BatchWriter`, `Spool`, `Overdraft`, `ChannelCollector`, `Shortcut`, `Entry`, `StreamHash`; the verifier's part |
| 2. Receiving | the rest of `channels`; the rest of `plan`; `partition`; `StageBench`; the client's start |
| 3. Serving | `serving`, but for `PopulationImage`; the rest of `calls`; `tasks`, `futures`, `frames`, `scheduling`; `shard/Slices`, `plan/LoadedProgram` |
| 4. Checkpoints | `links`, `snapshot`, `checkpoint`, the rest of `shard`, `PopulationImage`, `CheckpointScheduler`; `cluster/store`; the engine's simulator |
| 5. Cluster | the rest of `coordinator`; `host`, `run`, `protocol`, `placement`, `trace`; `cluster/overlay` and `transport`; `bench/machines` |

## Round 1
**Step 0 comes first, and takes track 1 about an hour.** It alone may edit `channels` and `serving` meanwhile. It adds `Blocks` and the interfaces, splits `ChannelTable` in two, and puts today's classes behind them, with a copy at each seam.
It numbers the rows as channels are made, until 2a has the plan do so. The simulator's traces must not change. Meanwhile the others do the cheap steps that touch none of those files: 5a, 5b, 4a, 3a and 2a.

| step | what | gain | test | stop if |
| --- | --- | --- | --- | --- |
| 5a | Time each stage of a hop: sealed, handed over, written, read and written at the corner, read, taken in. | explains 10 to 21 s of `night` | a delay planted at each stage is reported there | |
| 5b | On 32 nodes or more, give the heaviest hubs a machine each, a 32nd of all at most. It runs no tasks, holds no checkpoints and forwards nothing. | `night` 5 to 8 s | the simulator: kept through faults and drains | it gains under 5% on 64 machines |
| 5c | Connect directly where a link is often on the critical path, for 8 peers a node at most, and between nodes of several cores up to 128. | `night` 3 to 8 s; half of `million`'s bytes | routing tests with those links cut | 5a clears the corners |
| 4a | The new cadence, and stamps on batches. The simulator delays shards' checkpoints at random, by up to 1.5 s. | `night` 2 s | today's promises under those delays | the worst wait after a fault grows by over 1 s |
| 4b | Reuse checkpoints' buffers; cache classes for a cohort; trim zeros. Skipping clean groups needs 3c's tables, so that part follows 3c. | `flood` 8 ns, `million-short` 100, with that part | round trips; `snapshot` | |
| 3a | Keep a program's classes between runs, by its code's hash. | up to 10 ns on a second run | two runs share no static state | |
| 3b | Tasks in slabs. | `million-short` 60, `evening` 300 | tasks' and lending tests; `task` | under half of that |
| 2a | `StageBench`; rows and ranks in the plan; the two kinds of hub apart. | | today's figures for each stage | |
| 1a | Stubs as cursors, `SendTable`, `Sealer`, raw batches within a machine. | `flood` 25, `million-short` 100 | `send`, `seal`; spools and stalls | over 1.5 times its budgets |
| 2b | `ReceiveTable`, and the merge over rows. | `flood` 20, `million-short` 120 | `arrive`, `merge`; ties, calls to itself, a checkpoint in mid-round | the same |

Steps 1a and 2b keep today's layout of a batch, so that either can land first. `Shortcut` goes with 1a. If programs that take turns then lose over a fifth, hand their blocks across in `Sealer` instead.

### Files that two steps need

| files | steps | who edits them |
| --- | --- | --- |
| `Shard`, `Checkpointer`, `Slices` | 0 and 4a, 4b | Step 0 first. It also passes `BatchOrigin` to `BatchReceiver`, for 4a to fill. |
| `BatchAssembler`, `BatchReceiver`; `links/Header`, `OutLink`, `WriteCoalescer` | 5a's times, and 0, 4a | 5a begins in `overlay` and `transport`. Track 4 adds its times to `links` with the stamp. Those of sealing and taking in follow step 0. |
| `Coordinator`, `ShardRunner` | 4a's cadence and delays, and 5b | Track 5, after a small commit of track 4's. So too for 4c's urgent calls. |
| `Plan`, `LoadedProgram`, `RunHost` | 2a's rows and ranks, and 3a | 2a lands first. Track 3 then edits the one place where `RunHost` loads a program. |
| `ChannelTableImage`, `CatchUp`, `BlockedChannels`, `BatchReceiver` | 1a and 2b, as each uses both ends or `Shortcut` | Step 0 splits them by end, or puts them behind the interfaces. |
| `ShardExternals`, `Services`, `ActiveObject` | 1a's stubs, and 3b's handles | Step 0 takes `Outbox` out of them. |
| `ProtocolWriter`, `Protocol`, `Bytecode`; `FusedSlice`; `NodeJvm` | 1a, as they name `Outlet`, the shortcuts, and `BatchAssembler::send` and `BatchWriter::end` for the JIT | Track 1, in the commit that switches. |

## Round 2

| step | what | needs | gain | test | stop if |
| --- | --- | --- | --- | --- | --- |
| 1b | The new segment and lists of marks, in one commit that track 2 reviews and that may edit `BatchReceiver`. | 1a, 2b | `flood` 3; an idle period 30 ns | replays cut at every mark | |
| 3c | `ObjectTable`, cohorts, fed objects first, and 4 MiB turns. | 1a, 2b | `flood` 25, `million-short` 90 | `serve`, `idle`; every way to stop at every place in a run | `flood` is over 110 with this in |
| 3d | Running on demand. | 3c | `million-short` 40, mostly in checkpoints | each way to be woken; the fuzzer ends | any example is a tenth slower |
| 4c | Receivers wait to take their checkpoints, and leave out what was sent after their senders'. | 2b, 4a | `flood` 10, `million-short` 50; `night` 90 KB and 2 s | its six invariants and six planted bugs | stored bytes fall by under a quarter, or runs under faults get slower |
| 2c | Overlap the leader's check with the wiring, send the code ahead, and pack on all cores. | | `night` 4 s | invalid input is still refused first | |
| 1c | Which classes may be copied; digests, points and muting. | 1a | | two members agree, and a planted difference is caught | a muted send takes over 8 ns |
| 5d | Families that the plan fixes, with track 2's partition and track 4's links. | 1c | `night` 8 to 12 s | its five invariants | after 5b and 1a, regions are under 4 s of the path |
| 5e | Remove what 5a found. | 5a | `night` 5 to 12 s | | |

If 3c stops, profile before going on: the prototype's 35 ns then leaves out something that matters.

## Round 3

| step | what | gain | test | stop if |
| --- | --- | --- | --- | --- |
| 5f | Standbys and promotion. Then delete `Standbys` and its branches, or else these. | 1 to 3 s at a hub's loss | the hub is killed, paused and cut off, at each point | they save under 1 s against a plain restore |
| 4d | Forks, for track 5 to call from the loads. | hot senders that the graph does not show | faults during a fork | no example or standby needs one |
| 1d | Detached copies, for spot checks and audits. | | a flipped bit is found | they cost over 3% |
| 2d | Confirming by a twin run. | | 100 flipped bits save no wrong result | |
| 3e | The worst stage of a fresh profile, and then the small programs. | the rest | | |

Go to 64 machines after 5a to 5c, and to 600 only after 5d and 4c. Go to `million` when `million-short` takes under 3,000 core-seconds.

## What walking through it changed
We followed a claim, a hot sender and pairs of failures through the first draft, on paper. Nothing of the protocols has been run. Each of these was wrong, and needs a test:

| case | what broke |
| --- | --- |
| A claim crosses a block's end. | The merge saw two runs, and took a round for each. |
| A mark lies between two segments of one batch. | A list of marks at the batch's end made a gap. |
| A slab holds a task that never ends. | It could keep an awaited one from running. |
| A region has no policies, or its receivers never run dry. | It was passed over with nothing to wake it but a full inbox or a commit. |
| A copy makes its 4,096th send where it can't be suspended. | It could not wait for the digest. |
| A sender is lost just after its receiver was forked. | Its stored batches reached only the parent. |
| A parent's late batch follows its fork's words, and the receiver is then lost. | The parent resumed beyond a gap. |
| A value that mentions a future travels during a long epoch. | Shards that had taken their checkpoints refused it for as long as its home waited. |

## What an independent review found
A model that did not write the design read it against today's code, and ran nothing. It found no fault in the argument for exactly-once delivery itself. It found these schedules, which the pages now rule out.
**The mends have had no review of their own.** Each case needs a test.

| case | what broke |
| --- | --- |
| Epoch `e` leaves words out of a blocked object's queue. Nothing touches its group, so `e + 1` names the same image, and the sender trims. The receiver is lost. | The words were gone. |
| An object changes. A checkpoint clears its group's dirty bit, and is abandoned, or is an interim one. The next builds on the committed image. | It committed the old state. |
| A parent holds a child or a future, and is idle for an epoch, so it is not read. | The commit collected the child, and forgot the value. |
| A receiver is restored with `covered` 10 and `taken` 15, and is called to take a checkpoint before anything is resent. | As worded, it could cover 15, and the sender would trim five batches that it lacked. |
| A's stamped key 9 lets a merge serve B's key 7, and is left out. Both shards are lost, and a faulty replay of A sends key 5. | Every hash agreed, and the result was of no single history. |
| A parent spawns children without end, and each calls itself once. | All were passed over, so none was collected. |
| A sender spends its first 8 Ki words of credit on a passed-over object whose next window is 256 Ki. | The inbox was not half full, so the sender stood until an idle commit or an inquiry. |
| An object starts a task, reads its result of 1 MiB and drops it, 512 times. | One slab held 512 MiB, where today's engine holds one result. |
| A task throws, and a checkpoint keeps only its slab's arguments. The shard is lost. | The failure was counted twice. |
| A follower sends from `nextSender`, and then waits for the request that this brings about. | No point came, so the words never left. |
| A family's object drives itself, and a receiver holds the follower back. | The lead's digests piled up without bound. |
| A faulty follower omits its last sends. | No later point showed it, and the census balanced. |
| A split family's lead is lost with digests in flight, and its standby is promoted. | The other followers had a gap that nobody could fill. |
| The gate stays closed while a family publishes. | The follower kept every result's bytes. |

It also found that the tracks share more files than was said, that 4b needed a step of round 2, and that today's engine stores more tasks' results than was said.

**Still open.** A point after 4,096 sends must fall at the same place in every run, but today's polls look only when a quantum runs out, and spools cut by credit. Step 1c must show that it does.
A `DeadlockProbe` is routed by an object's id, which does not say which member of a family it is for. Step 5d must give it that. Detached copies were not reviewed.

## Not designed here
Streaming the catalogue, which also ends the hashing of its 37 MB in every checkpoint; spreading a large node's network over its cores; and the group's link in `million`, which alone needs about 48 s.
