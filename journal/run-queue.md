# A queue for runs whose needs nobody knows

[One scheduler](one-scheduler.md) has since replaced the doubling wait and the rules of blame.

**Problem.** Every accepted run ran at once. 200 small runs on three one-core nodes with 1 GiB heaps put every node into a loop of restarts.
Of 20 variants of a model that takes 200 MiB on each 512 MiB node, all 20 failed for lack of memory, though each fits alone.

## What is admitted
Only the first option was built. The others were set aside by reasoning.

| option | verdict |
| --- | --- |
| Start a few, watch the nodes, start more, and back off when a heap fills, as congestion control does | Chosen: `leader/AdmissionPolicy`. |
| Have the submitter declare the memory | Nobody knows it, and a wrong figure needs all the rest anyway. |
| Estimate it from the initial state | The model above starts empty. |
| A fixed number at a time | One wastes a large cluster on small runs, and any number lets runs that never end block the rest. |
| After a crowding, remember how many runs fit | Counts can't tell a harmless run that never ends from a large one. With one of those present, a limit of 1 waits for ever. Times can: they only delay. |

Memory alone is no limit either: CPU-bound runs would pile up until the heap was 60% full, and all end late, whatever their order. So on busy cores
the wait doubles with each running run. The number of runs then grows with the logarithm of their length, and a short run never waits for old ones.

The leader asks the nodes, and only while something is queued. Putting the load in the hosts' reports would have cost no request, but the old generation
holds the garbage of finished runs, and only a node that knows of the question has a reason to collect it. It spends at most a thirtieth of its time on that.

A run that is submitted to an idle cluster is admitted by the entry that records it, so it pays for no second commit.

## Who is to blame
Two promises pull apart. A greedy run must fail, also beside a harmless one that never ends. And no run may fail for memory that others took.

- *Fail only a run that was alone.* Then the greedy one waits for ever.
- *Give it a trial alone, and evict the rest.* It is exact, but a faulty run of low priority would stop everybody, for as long as it takes to fill a heap.
- *Have the node measure what is left once the run has let go.* Two variants that are stopped together would each find an empty heap.

So the leader decides. A run that had company always goes back. It fails after a second time, if all of that company is still running, none of it is of a
program that has met a full heap, and the heaps are then empty to within 6%. The condition on programs covers variants whose appetite comes and goes.
Its price showed in a test: a greedy variant beside an endless variant of the same program is tried ever more seldom, and fails only once it is alone.

This replaced `Report.Rivalry`, by which a coordinator let a run wait that had given way to others while nodes were absent.

## Going back
A requeued run loses its owners and keeps its checkpoints, which is what a restart of every node does to it. The attempt's number is part of
the tag on its packets. Without that, a new host could be reached by the last coordinator's view, and start a second copy of an incarnation.

The engine's `RunState` knows nothing of the queue, and commands apply to a queued run as to any other. They are fenced by the epoch, which a requeue raises.

## Through a recovery
A queued run needs its plan, first images and input, which no disk's index names. Adding those would send every node a list of every run's chunks.
But they are kept on the voters, so where they survive, so does a voter's log, and a recovery reads the queue there. It must do so before the nodes enter the new era, which sets their seats aside; the first try read too late.

## Measured
Three one-core nodes on eight cores that other work also used, so the times are rough.

| | before | after |
| --- | --- | --- |
| 200 runs of `small`, heaps of 1 GiB | the nodes restart without end | all finish in 111 s; no restart |
| 20 variants of 200 MiB a node, heaps of 512 MiB | 20 fail | all finish in 74 s; 5 requeues |
| 12 variants that take and drop 220 MiB in turn | not run | all finish in 91 s; 7 requeues |
| 12 variants of 150 MiB a node | not run | all finish in 62 s; 3 requeues |

The time of many runs at once, against their time in sequence, is in [the manual](../docs/runs.md#the-queue). It was measured with 100 runs, alternately, and the two sides were builds
that differ by a change to error reports. The gain is probably the client's check of one program overlapping the run of another, since mostly one run was running.
The nodes and clients used 15% more CPU time. With 200 runs on an overloaded machine, one try gave 134 s against 251, which shows only that all of them finish.

The script that showed the restarts waited only while a run was `running`. It was made stricter, to wait for the queue too:

    -    while time.monotonic() - began < 190 and (now is None or now["running"]):
    +    while time.monotonic() - began < 190 and (now is None or now["running"] or now["queued"]):
