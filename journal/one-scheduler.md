# One scheduler, and a heap that programs can't reach

This is a design, and is not built yet. [The plan](night-and-sharing.md) has its steps. **It is reasoning,** apart from the figures that are said to be measured.

**Problem.** Each run is placed as if it were alone, on all the nodes. Four of `night` had the same shards on the same machines, and took about seven times as long as in turn. The queue guesses from the nodes' load, with waits that double, and a priority stops nothing that has started.
A run that fills a heap takes the voter in that process with it.

Two measurements shape the design. Merely rotating each run's deal took four simulated runs from 4.0 times one run's time to 1.5. And [each run costs the leader about a quarter of a core](what-the-leader-does.md), because every node hosts it and reports on it.

## Who decides what

| question | who | from what |
| --- | --- | --- |
| Is a node fit for any work? | [`SlowNodes`](one-rating.md) | a fixed test |
| Which runs are on the nodes, on which, and with what weight? | `Scheduler`, a pure function that replaces `AdmissionPolicy` | the ledger, the ratings, and the runs' needs |
| Which shard is on which of those nodes? | the run's `Rebalancer`, as today | its own loads |
| Which run gets a thread next? | the node's `FairPool` | the weights in the view |

The scheduler never places a shard, and a coordinator never looks at another run. So neither needs to know the other's rules.

## State
- A run's **need** is its cores, its heap and its core-seconds. The coordinator measures it, from the loads and the checkpoints' sizes that it has already. The entry that ends or suspends a run records it in `RunRecord`.
  A new run is expected to need what the latest run with the same code and a like size of input did, or else what a running one of those needs now. Failing both, it is *unknown*.
- A run's **allotment** is a set of nodes, a weight, and the heap that it may take on each. It is only in the leader's memory. A new leader takes the nodes that own the run's shards, which the ledger has.
  `Coordinators.poolOf` gives a coordinator its allotment as the live nodes, and the rest as bystanders, which exist already for other builds. A node that is being taken away is marked as draining for that run alone, so its shards leave by [handovers](handing-over-a-shard.md).
- `QueueTicket` keeps `queued` and `attempt`, and loses `shared` and `settleMs`. It gains a count of the attempts that ended for memory, since a suspension is no fault of the run's.
- `View` gains each run's weight. A node makes a host only when a coordinator first writes to it. Bystanders are sent a view only if their disks hold the run's layers, or did at the last commit.
- `RunStatus` gains the scheduler's reason, as an enum with its figures: behind whom, or short of how many cores or bytes. For a running run it has the share of the time for which it was ready and had no thread, which `Contention` samples today.

## The rules
1. **Order.** Runs are ranked by priority, then by how few core-seconds their submitter has had lately, then by number. Usage fades with a half-life of five minutes, and starts at zero under a new leader.
2. **Admission.** In that order, a run starts if the needs of all that run fit: their cores in 1.25 times the cluster's, and their heaps in half of each node's. So like runs that each fill the cores go nearly in turn, with enough overlap to hide their starts and ends. The first that does not fit blocks all behind it but trials.
3. **Trials.** A run that is unknown, or known to need under a second, starts at once, in a tenth of each heap that is kept for that. It has the highest weight until it has had a second of the cores that it can use. Then it is known, and rule 2 keeps it or suspends it.
   Each program has one unknown trial at a time, so a sweep of twenty costs one. Trials together get at most half of the cores while others wait for them.
4. **Machines of their own.** If every admitted run can have four nodes or more, allotments are disjoint: equal by submitter, capped by each run's need and its number of shards, and made of whole rows of the grid where possible, so that a run's frames pass through its own nodes.
   Otherwise runs share nodes by weight. A trial on a full cluster shares the least busy nodes that have no dedicated hub. One node in fifty stays outside all allotments, as a spare, and a run that loses nodes is given spares first.
5. **Changing an allotment** costs moves, so it is done only when a run is a third away from its share. A run that has saved nothing yet is simply placed again. That is the usual case for runs that are submitted together.
6. **Priorities.** A higher priority has sixteen times the weight, which acts within a slice. If its heap does not fit, the lowest runs are *suspended*: the coordinator calls for checkpoints, and the run is queued at that commit, or after 2 s at its last one.
7. **Nobody starves.** A run that has been queued for ten minutes counts as one priority higher for each ten, and a run that has resumed is not suspended again before it has committed once.

A suspended run's layers must be repaired like a running one's, which they are not today. If they are lost all the same, it starts from its beginning, and [the gate](a-local-gate.md) compares what it publishes with its saved results, as now.
No rule here can change a result. The worst that a wrong need can do is cost time, with the one exception of a failure for memory, below.

A run of a smaller plan, as when unchanged objects are skipped, has few shards and so gets few nodes. Its need is keyed by its number of shards too. Among equal nodes the scheduler prefers those that last ran the same code, which have it compiled, and have its remembered tasks.

## Memory
**A node that both votes and computes becomes two processes.** `idem node` runs the server, with the voter, the leader's work and the durable store, in a small heap of its own. It starts a child with `--role worker` and the rest of the memory, and starts it again when it exits.
Both roles exist, and both name the same machine, so copies are still counted by machines. The new parts are the supervision, a flag that the server has no cores, and a second port, which users must open. `status` shows the pair as one node. A heap of under 512 MiB stays one process.
The server must take its speed from its worker's test, since the worker's threads would otherwise count against it.

**A shard that is known not to fit is not placed.** A commit records each shard's size, and `Placer.house` returns no node where today it counts `NO_ROOM` as a flaw. The run then waits, and says for how many bytes. If the shards would not fit with the absent nodes either, it fails at once.

**A worker whose heap is full exits,** and leaves a note of what each of its runs held at its last checkpoint, and has allocated since. Its shards are recovered like any. If it had one run, that is to blame. Otherwise the one that is furthest over its allotted heap is, and if none is, the latest to start.
That run's need is doubled, and it goes back to the queue. Its next attempt is given nodes of its own, for which others are suspended if need be, but for 20 s at most unless it is first in the order. **A run fails only if it fills a heap that it has alone, under its first placement.** So a wrong guess costs time, and a run that fits nowhere fails at its second attempt.

That should delete `CrashLoopGuard`, `MemoryHistory`'s tenants, `HeapOverflows`, `FailoverAdmission`, `LoadSurvey`, most of `MemoryGuard` and the blame in `AdmissionPolicy`. `ThrashingDetector` stays, to make the worker exit, and so does `UncommittedBytes`, which prevents a full heap and does not explain one.
The leader still gathers a run's outcome in its own heap, so that needs a bound in bytes.

## Small runs
`hello` takes 340 ms, and at least seven entries in the log, one after another: its submission, its placement, its result, three commits and its end. Profile it before changing anything. By reading, the steps are:
place it in the entry that admits it; end it by one epoch, as `TerminationDetector.showsEndAlone` already does after a loss; remember the leader's check by the code's hash; and start hosts only on its allotment.
The clients' one process for many calls is independent of all this.

## Rejected
- **One placer for all runs' shards.** Its search would grow with the sum of all runs, on the leader, and each run's moves would disturb the others.
- **Only rotating the deal.** It is a good first step, and lands first. But every node still hosts every run, and hubs share machines with other runs' workers.
- **Allotments in the ledger.** They are hints, and the owners are there already.
- **A process for each run.** It would say exactly who filled a heap. But each run would start with cold code, which rules out 100 ms for `hello`, and needs connections of its own.
- **Running in turn, with suspension for short runs.** A run with hubs leaves most of a large cluster idle.
