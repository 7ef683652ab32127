# One scheduler, and a heap that programs can't reach

The scheduler is built, and [the manual](../docs/runs.md#the-queue) has its rules. [Memory](#memory) and [small runs](#small-runs) are still designs, by reasoning.

**Problem.** Each run was placed as if it were alone, on all the nodes. Four of `night` had the same shards on the same machines, and took about seven times as long as in turn. [The queue](run-queue.md) guessed from the nodes' load, with waits that doubled, and a priority stopped nothing that had started.
A run that fills a heap takes the voter in that process with it.

## Who decides what

| question | who | from what |
| --- | --- | --- |
| Is a node fit for any work? | [`SlowNodes`](one-rating.md) | a fixed test |
| Which runs are on the nodes? | `Scheduler`, a pure function | the ledger, the runs' needs and the nodes' load |
| Which nodes does each have, and what weight? | `Allotments`, `Weights` | the same |
| Which shard is on which of those nodes? | the run's `Rebalancer` | its own loads |
| Which run gets a thread next? | the node's `FairPool` | the weights in the view |

The scheduler never places a shard, and a coordinator never looks at another run. No rule can change a result.

## What each step gained
Four runs at once on 128 simulated nodes, of a job that waits for one hub, against one run alone (11.2 s):

| | times one run's time |
| --- | --- |
| Before | 4.0 |
| Each deal starts at another node (`RingTurns`) | 1.47 |
| And allotments | 1.58 |

So allotments gain nothing there. That job leaves its workers idle, the simulator charged the leader nothing, and the first run is placed twice. They are for what rotation can't do: no hub shares a machine with another run, and the leader hears from each node about one run.
The script for these figures reported each node's speed through a method that the rating had replaced. We dropped that one line, `rig.world.servers.forEach(server -> rig.reportSpeed(server, 4000))`, and its limits are the same.

On one real node of four cores and 640 MiB, behind a sweep of twenty, `hello` at priority 10 was still queued after 20 s. It now takes 1.1 s.

## Where the first design was wrong

| it said | what is built, and why |
| --- | --- |
| The entry that ends a run records its need. | The history is in the leader's memory, and tickets carry the need with which a run was admitted or suspended. That costs no entry, and a new leader inherits enough from them. A stopped run's record has no size by which to match it anyway. |
| A run needs what the latest like run did. | What the latest *earlier* one did. Settings change a run's length and not its size, so one quote would otherwise make the twenty roll-ups of that program in the queue look short. For the same reason a run that comes by itself always gets a trial, and a program's trials at once grow only with its short runs in a row. |
| A run starts if all needs fit in 1.25 times the cores. | It starts if a quarter of the cores are idle. The first rule left half of the cores idle beside a run that used two of four. |
| Like runs go in turn. | Only once one has finished. Until then three share, or one endless run would hold up its submitter's others. |
| A queued run gains a priority every ten minutes. | A sweep that had waited two hours would outrank any urgent run. Only the first of a line starves, and only while none of that line starts. |
| An allotment shrinks by handovers. | The run is suspended and placed again. That is the path of every other suspension, it gives the hubs machines of their own again, and it leaves no host on the nodes that were given up. It costs a checkpoint and a restore of every shard. |
| A node makes a host when a coordinator first writes to it. | A lost first view would then stall the run, since views are repeated only to hosts that report. The allotments are in the cluster's view, which reaches every node. |
| The survey of the nodes' load goes. | It stays for the heaps. A checkpoint's size leaves out logs and images in flight, and comes only after seconds. |
| A suspended run's layers are not repaired. | They are among `Ledger.layers` already. |
| One node in fifty is a spare. | Not built. A lost node's shards go to the rest of the allotment, whose code is compiled. |

**Who is to blame for a full heap.** The old queue failed a run beside others if those proved to hold next to nothing, and otherwise [left it queued](bugs/greedy-run-stays-queued.md). It had rejected a trial alone, since that stops everybody.
Now that a suspension loses no work, that trial is the one rule. Its price is that a faulty run holds up its equals and all trials for as long as it takes to fill a heap, and a sound one that only could not share does so once, for 20 s.

**Found by tests.** Trials at first started while a run was recovering, on heaps that only seemed empty.

**Not built.** Bystanders are still sent each run's views, of which they use only the layers to keep. `MemoryGuard` has runs take equal turns on a tight heap, whatever their weights.

## Memory
**A node that both votes and computes becomes two processes.** `idem node` runs the server, with the voter, the leader's work and the durable store, in a small heap of its own. It starts a child with `--role worker` and the rest of the memory, and starts it again when it exits.
Both roles exist, and both name the same machine, so copies are still counted by machines. The new parts are the supervision, a flag that the server has no cores, and a second port, which users must open. `status` shows the pair as one node. A heap of under 512 MiB stays one process.
The server must take its speed from its worker's test, since the worker's threads would otherwise count against it.

**A shard that is known not to fit is not placed.** A commit records each shard's size, and `Placer.house` returns no node where today it counts `NO_ROOM` as a flaw. The run then waits, and says for how many bytes. If the shards would not fit with the absent nodes either, it fails at once.

**A worker whose heap is full exits,** and leaves a note of what each of its runs held at its last checkpoint, and has allocated since. Its shards are recovered like any. If it had one run, that is to blame. Otherwise the one that is furthest over its allotted heap is, and if none is, the latest to start.
The scheduler then treats that run as any that was stopped.

That should delete `CrashLoopGuard`, `MemoryHistory`'s tenants, `HeapOverflows`, `FailoverAdmission` and most of `MemoryGuard`. `ThrashingDetector` stays, to make the worker exit, and so does `UncommittedBytes`, which prevents a full heap and does not explain one.
The leader still gathers a run's outcome in its own heap, so that needs a bound in bytes.

## Small runs
`hello` takes 340 ms, and at least seven entries in the log, one after another: its submission, its placement, its result, three commits and its end. Profile it before changing anything. By reading, the steps are:
place it in the entry that admits it; end it by one epoch, as `TerminationDetector.showsEndAlone` already does after a loss; remember the leader's check by the code's hash; and start hosts only on its allotment.
The clients' one process for many calls is independent of all this.

## Rejected
- **One placer for all runs' shards.** Its search would grow with the sum of all runs, on the leader, and each run's moves would disturb the others.
- **Allotments in the ledger.** They are hints, and the owners are there already.
- **A process for each run.** It would say exactly who filled a heap. But each run would start with cold code, which rules out 100 ms for `hello`, and needs connections of its own.
- **Running in turn, with suspension for short runs.** A run with hubs leaves most of a large cluster idle.
- **A trial for every run.** It would find every short one, but each run of a sweep would pay for a checkpoint and a restore.
