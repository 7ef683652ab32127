# One scheduler, and a heap that programs can't reach

The scheduler is built, and [the manual](../docs/runs.md#the-queue) has its rules. [The second process](two-processes.md) has an entry of its own.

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
| And allotments, with each run placed again as soon as another came | 1.58 |
| And only once runs have stopped coming; handovers were merged meanwhile | 1.28 |

Each is one seed. So allotments gain little there. That job leaves its workers idle, the simulator charged the leader nothing, and the first run is placed twice. They are for what rotation can't do: no hub shares a machine with another run, and the leader hears from each node about one run.
The script for these figures reported each node's speed through a method that the rating had replaced. We dropped that one line, `rig.world.servers.forEach(server -> rig.reportSpeed(server, 4000))`, and its limits are the same.

On one real node of four cores and 640 MiB, behind a sweep of twenty, `hello` at priority 10 was still queued after 20 s. It now takes 1.1 s.

Three real nodes on 32 cores of an AMD EPYC without AVX-512, by `bench/sharing`, with every byte checked. `ea37ee08c` and `b57b37d38` ran alternately, three times each, and differ by more than the scheduler.

| | before | after | target |
| --- | --- | --- | --- |
| `hello` with its result fetched, median of 20 | 0.36, 0.35, 0.29 s | 0.28, 0.26, 0.24 s | 0.1 s |
| Small runs a second, from eight threads | 130 runs did not end within the 30 s allowed, the cluster's start included | 19.0, 19.2, 19.6 | 50 |
| `hello` behind 20 queued runs while a node is killed, p95 of 30 | not run | 0.50, 0.45, 0.47 s; the worst 0.92 s | 2 s |
| Twenty of `medium` together, against in turn | not run | 39.8 s against 45.6 s | 1.05 times |

**The last row is one trial of three.** The other two were cut off at our limit of 100 s for both halves, which the one that ended nearly reached, so it is not known which half was slower.
On four shared cores, ten runs of `catloss` with 5,000 samples took 35.4 s against 38.4 s, once. The roll-up and `turnover` were not run.
On 32 node processes, a round of three runs at once had taken 3.85 times as long as that of one. It took 0.75 times, in one trial on 16 cores, where the lone run had the colder code.

## Four runs on 200 simulated nodes
They were submitted 0.7 s apart, and the leader paid for its computing. The job has the main job's shape, and every figure is one seed.
The first two runs were placed again after 5.5 s, and from then on no node had shards of two runs. The leader used a quarter of its core, against a fifth for one run.
Together they saved 18.4 results a second, and one alone 12.1.

Each run is cut for the whole cluster, and so has more heavy hubs than a quarter of it can dedicate nodes to. The placer then dedicated none, while the views, which counted all hosts, still spared those hubs' nodes. `5191fd42d` has what we tried:

| for a run on a quarter of the nodes | results a second, of all four | |
| --- | --- | --- |
| As it was | 16.7 | |
| Views that agree with the placer | 18.0 | kept |
| Nodes for the heaviest three hubs | 12.0 | rejected: the machines are full, so each that is set aside is missed |
| With sick machines: frames avoid the other runs' slow nodes | 2% more | kept, as a lone run's do |
| The same, and the other runs' hubs | no more | rejected |

On 32 real processes and five cores, a round of three runs at once took 1.23 times as long as that of one, in one trial.

A job with only three hubs does get nodes for them there, and was 22% slower than without. We have not changed that, since a run with half of a thousand machines needs them.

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

**Found by tests.** Trials at first started while a run was recovering, on heaps that only seemed empty, and then just after, on what the nodes had said meanwhile.
On 16 real nodes, runs that came seconds apart were each given a trial on all nodes, and the first two were placed again twice. Runs now overlap until none has come or gone for 3 s, and one that is probably long gets no trial if it need not wait.
That also removed a special case, in which a young run was started again without a checkpoint.

**A node may stop the wrong run.** `MemoryGuardTest.aGreedyRunFailsAlone` once timed out, and one of 18 repeats showed why: the full heap stopped the harmless run, so the greedy one was sent back with no probation. Both were then taken to need 35%, and it waited for good behind a run that never ends.
Such a run is now tried alone after 10 s, so that it still fails within 30. Giving every evicted run a probation at once would suspend the others for each innocent one.
At first only the leader that saw the eviction knew of it. Its ticket now says so. The count of its stops could not serve, since two runs that had each been evicted once would have suspended each other for ever.

**A run on trial lost its place.** An independent review saw later runs of the same submitter start in their turn during a trial, after which that run was suspended and waited 100 s behind them.
Those now wait for the end of a trial that is not known to be short. Making the trial regular as soon as its turn came was rejected: that frees its program's one place for trials, so a sweep would have started run after run before any was measured.

**Not built.** Bystanders are still sent each run's views, of which they use only the layers to keep. `MemoryGuard` has runs take equal turns on a tight heap, whatever their weights.

## Memory
### One death no longer fills the survivors
Three nodes of 456 MiB held 660 MiB of state, and one was killed. The two others took its shards until three quarters of each heap was live. That is the whole old generation, so they thrashed before the limit stopped them.

| a node stops taking absent nodes' shards at | restarts | elections | slowest fetch of another run | the run |
| --- | --- | --- | --- | --- |
| 75% of its heap, one trial | 2 | 2 | 13 s | failed |
| 62%, two trials | 0 | 0 | 4 s | waited; where the node was started again, it went on 35 s later |

With 560 MiB there were no restarts either, and the run waited too. The machine's load was over 100. The price is that a run waits which would have limped on between the two limits.

That was not enough: with two processes the script still restarted four workers, and then one, in two trials. The collector's log showed a heap just under the limit taking one more shard, whose checkpoint and objects were each a thirteenth of it.

**A shard's checkpoint must now fit twice before it is fetched.** The coordinator can't decide that. Its figure is a generous guess, which counts a shared value in every shard that holds it, so a run with a large broadcast table would have waited for a dead node though it fitted.
The host knows the bytes that it must fetch, and can weigh its heap, which it does only if the old generation is tight. For the same reason the scheduler caps a run's state at what the nodes' heaps have shown.

**The classes that guess who filled a heap are still there.** The second process keeps programs from the voter, and not from each other. An attached worker has all the runs in one heap, and in the logs of a hoarder on such a cluster it was still `MemoryGuard` that stopped the run. Workers and machines of one core have no second process at all.

## Small runs
**A client's calls share one process.** A submission still has one to itself, since a wiring may fill the heap or never end, and four run at a time. Every other command gets an id and a thread. A hundred waits then took one process of 402 MiB, in one trial.
One process for all was rejected for that reason, and polling for the waits because it would not fetch results as they are saved.
The first version pointed `System.out` at a new stream for each command. Picocli compares that with the one it saw a moment before, and if they differ replaces the command's own writer, so answers went astray when eight commands began together.

**What one `hello` did,** by a log of every request and entry on three nodes:

| step | before | now |
| --- | --- | --- |
| Entries in the log | 5: submission, placement, result, commit and end | the same |
| Statuses, each with every run that the ledger had | 8 | 6 outlines, with the one run or key that matters and the others' identities |
| Other reads, each confirmed by a quorum | 6 | the same |
| Rounds of syncs on the voters, beside the entries' | 9: two in the log of changes, two in the indexes, and five notes of progress | the same |
| New threads, connections and searches for the leader | twice for each of the two commands | none, in a process that stays (`KeptConnections`) |
| Shards on 30 cores, each started, checkpointed and asked for its outcome | 180 | 18, if a program has no more objects than that, and no children |
| From the result to the call for checkpoints | 40 ms of quiet, and two ticks of 20 ms | none, if the run is on one node |

A sync took only 0.3 ms on these disks. The time is in the processors: with 300 runs in the ledger, a fifth of the leader's samples and of the client's were in coding the statuses, and most of the rest is code that a few hundred runs don't make hot.
So the rounds of syncs were left alone. Each of them backs a promise about restored disks.

The outlines and the kept connections together took `hello` from 0.26 s to 0.18, and the rate from 19 runs a second to 26. The end by one commit and the fewer shards then gave 0.15 to 0.16 s, and no higher rate, though by then every run also recorded its objects.
The two of each pair were not timed alone, and the builds were not timed alternately. **Both targets are missed.** At 26 runs a second the processes took 0.42 core-seconds for each run, half of it in the servers, and no thread was seen to be full.

**Twenty of `medium` on four cores missed their target,** in one trial beside other work, whose load may have differed between the halves. Why is not known. The other sweeps presumably gain by overlapping their submissions with the runs.

**A wrong turn.** The first host to report its rest at once did so while a request was still queued for another of its shards. That cost a second commit, and the whole gain.
The second version had every idle host of any young run report at once, which only added reports.

**Not built.** Placing a run in the entry that admits it, and ending it without a commit, would each save about 7 ms. 
### What stands in the way
**No one thing does.** We traced a follower's calls to its disk over twelve runs of `hello`, and counted each thread's time, on four cores that other work shared.

| for one run | |
| --- | --- |
| Syncs on each voter | about 48: 23 for blobs, 8 for the index, 8 for notes of progress, 6 for the log and 2 for the log of changes |
| Steps that follow each other | 5 entries, a dozen questions that a quorum confirms, and some ten other rounds of syncs |
| Processor time, after 450 runs and from eight threads | 0.51 s: the two followers 0.15, the leader 0.13, the three workers 0.12 and the clients 0.12 |
| The largest single items | the disks' threads 15%, the network's threads 18%, and the clients' compilers 7% |

Most of the blobs were there already, so a disk now reads a small one back in place of writing it. That took the followers' disk threads from 51 ms a run to 32, in one trial of each. **Its effect on the two targets was not timed.**
One probe on 32 cores was nearly useless, since the host withheld up to half of the time and most trials met our time limit. Those that ended gave 0.19 s with all folders in memory, 0.16 s with trained caches of classes, and no gain from compiling ten times sooner.
So we believe that neither the disk nor cold code alone is the limit, but the number of steps. Each backs a promise about restored disks, and merging them is a redesign.

**A long queue costs little.** With three endless runs on every core and 300 more queued, twenty of `hello` took 0.46 to 1.0 s, and listing the runs 0.1 s. The queue took 1.4% of a core on the leader. Many submitters were not tried on real nodes.
Every outline still lists the identity of each run that the ledger has, so small runs will slow down among tens of thousands. We have not measured that.

**Twenty of `medium` on four cores are undecided.** With a kill they took 1.24 times as long as in turn, while the machine's load rose from 20 to 200. Six at once took 18.2 s for each, against 21.0 in turn. Twelve took 14.6 s, against 15.7 in turn before them and 11.1 after.
The nodes' processor time for each run followed suit: 40.6 s against 43.1, and 37.2 against 40.8 and 28.2. The load was over 130 in those two trials, and their bytes were not checked. Sometimes two ran side by side, and such pairs took 10 to 23 s for each, against 9 to 12 s for one alone.
We could not tell whether the pairs were the cause, or only came when other work took the cores.

## Rejected
- **One placer for all runs' shards.** Its search would grow with the sum of all runs, on the leader, and each run's moves would disturb the others.
- **Allotments in the ledger.** They are hints, and the owners are there already.
- **A process for each run.** It would say exactly who filled a heap. But each run would start with cold code, which rules out 100 ms for `hello`, and needs connections of its own.
- **Running in turn, with suspension for short runs.** A run with hubs leaves most of a large cluster idle.
- **A trial for every run.** It would find every short one, but each run of a sweep would pay for a checkpoint and a restore.
