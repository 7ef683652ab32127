# Queues in blocks, and channels in tables

This is the design as it was before building. [Stubs as cursors](stubs-as-cursors.md) says where the sending side departs from it. [The plan](plan-for-speed.md) has its steps, and [another page](seams-of-the-data-path.md) its interfaces.
A figure is marked *measured*, *computed* from measured ones, or *guessed*.

**Problem.** A request costs about 180 ns in `flood` on new nodes, and 830 at a million objects, of which the collector takes 276 and checkpoints 156 (measured).
The target is 70. [Carrying single ideas](one-log-for-each-pair.md) into today's classes gained a fifth, because every channel is several objects that point at
short-lived arrays, and every stage pays to find them.

**Decision.** Keep the *protocol*: entries, positions, the stream's hash, credit, histories and the merge's rule. Replace all that *holds* them. Words live in blocks
in reused pages, and a channel is a row of numbers. **In the steady state the engine stores no reference into an old object.** Even one to a pooled array dirties a card.

## What we measured
Counts for seed 1, from all of `night` and 12 periods of `million-short`:

| | `night` | `million-short` |
| --- | --- | --- |
| assessments for a policy in a period: 1st percentile, mean, 99th | 43, 75, 161 | 99, 141, 228 |
| mean run if a turn is cut at 256 KiB, 1 MiB, 4 MiB (computed) | 55, 72, 75 | 62, 115, 137 |
| claims for each assessment | 0.75 | 0.73 |

So **runs are long unless we cut them**, against what the profile suggested. A run may cost 300 ns, and a turn must be allowed 4 MiB.

A throw-away prototype ran the unchanged regions, policies and books on one thread, with histories, hashes, batches and the merge. It had one sample, a fixed index, and no polls,
waits, credit, network or checkpoints. Its variants agreed on every history, but were not compared with the reference. It had a node's collector and options, on a busy AMD EPYC.
With 242,000 policies that use tasks, which is one node's quarter of a million, in 5.5 GB; CPU ns a request, two runs each:

| queues | regions run | tasks' words | worker | collector |
| --- | --- | --- | --- | --- |
| a new array for each segment | a period ahead | an array each | 60, 67 | 41, 51 |
| the same | on demand | an array each | 61, 64 | 34, 35 |
| blocks | a period ahead | an array each | 59, 60 | 24, 27 |
| blocks | on demand | an array each | 59, 58 | 21, 23 |
| **blocks** | **on demand** | **slabs** | **56, 58** | **16, 16** |
| blocks | on demand | blocks | 53, 51 | 11, 14 |

A first trial in 4 GB gave the collector 75 for the first row, and 13 for the last.

**Blocks halve the collector's cost, and don't remove it.** What is left in the last row is the model's garbage and the tasks' handles. We guessed that a young generation of 1 GiB would cure that. The collector then took 9 and 10, but the worker 62 and 59.
The first row is far below the engine's 276, which also has
checkpoints' arrays, frames and a crowded machine, so the engine's gain must be measured again. With `flood`'s objects the worker took 35, 38 and 34 ns, or 45, 46 and 50 with packed batches,
and the collector under 1. With an array for each segment, unpacked, it was 47 and 44, and the collector 8.

## Memory
**Blocks.** A node has one pool of `int[]` pages of 64 KiB. A shard takes pages, allocates by bumping a pointer, counts each page's live blocks, and gives back empty pages. An address is
`page << 32 | offset`. An entry larger than a page gets an array of its own. When under a quarter of a shard's pages is live, it copies the queues that lie in the emptiest.

    block = next:2 | used | form | stamp | start position:2 | start hash:2 | mention | entries, as Entry lays them out

`form` is raw or packed. `stamp` is for [staggered checkpoints](staggered-checkpoints.md). `mention` is a counted slot in the shard's table of futures: of one cell, or of a list if the block mentions several.

**Channels.** `SendTable` and `ReceiveTable` are `long[]` with a fixed stride. The plan numbers a shard's wired inboxes by receiver and then by the senders' wiring order. So a merge's rows are adjacent,
and a sender knows its receiver's row. Replies' and children's channels take further rows, through a map of primitives. A waiter is an object's slot, not a `Runnable`.

**Objects.** `ObjectTable` has each slot's history, counts and status. `ActiveObject` keeps only what is rare, and is written only then: frames, failure, spool and milestones. The trace's chain becomes a slot in a table too.

## Sending
The stub *is* the channel's write cursor: page, offset, limit, method, future's name and last key, all primitives. It tests those and the thread, and stores the arguments. Its limit is the lesser of the block's end and its credit,
and is 0 outside its sender's turn. So credit, ownership and closing cost nothing until the slow path, which opens a run or chains another block, twice as large up to 8 KiB. The first is sized by the channel's last turn.

A turn's channels are *sealed* when it ends, or at 4 MiB. Those of up to 64 brief turns are sealed together.

- **To the same shard,** the blocks are linked to the receiver's row. Nothing is copied or hashed.
- **To another,** they are hashed and copied to the link's log as one segment, with their runs joined, and freed. They are packed only if they leave the *machine*: packing cost 20 to 26 ns a claim at both ends together, to save 5 of its 25 bytes (measured).

A batch holds these, beside today's futures and notes:

    segment = row | positions | start:2 | start hash:2 | end hash:2 | bytes, form | mentions | entries     row -1: the ids follow
    marks   = key:2 | count | count x (row | start:2 | start hash:2)

A mark on a channel with nothing unsealed takes no block. It joins the list that ends the link's batch, or starts one, so the batch keeps each channel's order. It counts in the position and the hash as its entry would.
The receiver applies it to the row, or queues it as an entry behind unserved words. An idle policy's period then took 149 and 165 ns, against 171 to 199 (measured).

The receiver checks a segment as today, **by each channel's position and hash**, copies it into a block, and lets the batch go. That copy costs 1 ns (measured), and no queue holds a batch any more.

## Serving
*Of this section, fed objects and longer runs were built. [Another page](what-a-turn-costs.md) says why the rest was not.*

A *cohort* is a range of slots whose objects have one class. Ready objects are bits, and one loop, generated for the class, sweeps a cohort in order. So a call to many objects alike is served as one pass over adjacent memory,
and no step visits an object without work. Objects that a turn has just fed go next, while their words are in the cache. Others go in the order of waking, and the rule on phases stays.

Within a run the loop folds the history, calls the method, and tests one flag. It ends a run at the next milestone, and looks at the clock after about 50 µs of requests, by the method's last measured cost. A poll catches one that is suddenly slow.

**Stopping in mid-run** has one path. A wait, a poll, an exception, a full channel or a call to the object itself sets the flag. The loop stores how far it got, with that request consumed and in the history, and returns to `Server.conclude`, as today.
The sweep goes on to the next object. Frames stay on the heap: one suspension for a policy's 250 requests is about 2 ns each (guessed).

**Other shapes** are entries in the same blocks, served one at a time through `Protocol.dispatch`. `Selective` objects and `Idem.serve` take runs of one. Spools and overdrafts keep their logic, and hold blocks.

**On demand.** An object is passed over while all its receivers have unserved words from it. It must be wired, and have receivers other than itself, all in its shard. Its calls to itself don't count. It must have no publisher, task, child or reply to give. Its class must take under a quarter of the shard's time.
It runs when a receiver runs dry, or one of its own inboxes holds half of the credit *that its sender was last given*, which may be far less than the next window. It runs for as long as it can if a `DeadlockProbe` reaches it, or a commit finds that the shard has done nothing. Until then its shard is idle, but counts as busy in the census. So a period waits as strikes, which are a thirtieth of the bytes of its assessments (computed). This saves checkpoints more than it saves the collector.

**Credit** stays with each channel, with today's windows. A shared window would let one blocked object starve its neighbours.

**The merge** keeps its tree, its bound and `KeySort`, which already get ties, calls to itself and checkpoints right. It reads rows in place of inboxes, and unpacks blocks straight into the round's rows; what is left of one becomes a raw block.
It must follow a run across blocks, or every cut would cost a round.
A round may take 32 requests a sender, or 32,768 if that is more. The sort took 1.1 to 1.6 ns (measured). Only the object's own core sorts: at 25 ns, `million`'s busiest book needs 13 s of 180 (computed).

## Tasks
*Slabs were not built: [a task is one object](a-task-is-one-object.md).*

Consecutive tasks of one function share a *slab*: up to 512 of them, or 64 KiB, with one array of arguments and one of results. The program's future is a small handle with the slab and an index, and is never written again. It gets a `Cell` only
if it is put in a message. The queue holds a slab until all its tasks have finished. After that the collector frees it with its last handle. A checkpoint seals a slab's arguments as they lie, and the results that [must be stored](staggered-checkpoints.md).
It compacts a slab that is mostly dead in place, keeping each task's index, since handles don't change. A task that is awaited runs first, and then the rest of its slab for up to a slice, so the cohort's other objects need not suspend.
Large or long tasks get a slab each, and a loan is a range of a slab.

A result's size is not known when its slab is formed, and one handle keeps all of a slab's results. So results count towards the 64 KiB, a slab takes no more tasks once it is past that, and a function whose results were that large
gets a slab for each task. Results past a slab's 64 KiB count as backlog until a checkpoint has seen which are dead.

Blocks would be 8 ns faster. But a future may be read twice, so only a checkpoint's traversal could free them, and they held 1.4 GB more.

## Budgets
CPU ns for each request of the job. The prototype's column is measured on `flood`'s objects; the budgets are guessed from it. Each stage is a case of `StageBench`, which drives the real classes on one thread.

| stage | today | prototype | budget | its case |
| --- | --- | --- | --- | --- |
| regions and their stubs | 51, with the next two | 4 | 6 | `send` |
| policies: loop, history, model, stubs | | 18 to 20 | 22 | `serve` |
| books: loop, history, model | | 5 to 6 | 7 | `serve-merged` |
| hashing and logging | 31, with the next | 3 | 4 | `seal` |
| taking in and gathering | | 3.5 | 4 | `arrive` |
| sorting | 9 | 1.2 | 2 | `merge` |
| turns, credit and control | 24 | | 5 | `idle`: 200 ns for an object's period |
| checkpoints | 23 | | 6 | `snapshot` |
| network and TLS | 16 | | 8 | whole run |
| collector and JIT | 26 | | 6 | whole run, second on its nodes |
| **all** | **181** | **35** | **70** | |

`flood` takes four samples to the prototype's one, which is about 2 ns more. That leaves no slack, so expect 80 at first. The case `task` allows 70 ns for a task of a few words, and 1 µs for one of 1.5 KB each way.
With its tasks, its garbage and sampling in vectors, `million-short` should take 130 to 170 ns (guessed).

## What replaces what

| new | deleted |
| --- | --- |
| `BlockPool`, `Blocks`, `Mentions` | `Buffers`, `WordQueue`, `Piece`, `HeldBatches` |
| `SendTable`, `Sealer`, and stubs as cursors | `Outbox`, `Outlet`, `BatchWriter`, `Shortcut` |
| `ReceiveTable`, `QueueImage` | `Inbox`, `Inboxes`, `OpenRun`, `SavedQueue`, `ChannelTable`, `ChannelTableImage` |
| `ObjectTable` (`snapshot` has a class of that name, so rename one), `ReadySet`, `CohortLoopWriter` | `RunServer`, `RunLoopWriter`, `Run`, and the turns of `Population` |
| `TaskSlab`, `TaskHandle` | `OwnTask`, `SavedTasks`; `Task` stays for one that is suspended |

## Rejected
- **One log for a pair of shards as the queue,** read in order. One blocked object would hold up the rest, and copies cut their logs differently.
- **Calling a local receiver from the stub.** It touches every policy for every strike, and the sender's frames would lie under the receiver's wait.
- **One entry for a call to many objects.** Each channel still needs its position, hash and history, so little would be saved.
- **Columns in memory.** A stub would write a cache line for each argument. Columns are for the wire.
- **Memory off the heap.** Old pages without references cost the collector next to nothing, and without escape analysis a `MemorySegment` allocates.
