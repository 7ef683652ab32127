# A plan for sick machines, and for many runs at once

**Problem.** On 499 rented machines, two very slow ones set the pace of `night`, its leader ran out of core, and every move withheld its results. Four runs at once took seven times as long as in turn.
All of that is decided by placement and the leader, so it needs one design. Five entries have the parts, and this one has the order of work.

| entry | decision | evidence |
| --- | --- | --- |
| [one-rating](one-rating.md) | Each node times a fixed piece of work. One that is far behind loses its duties, for all runs. | built, but for voting and leading |
| [what-the-leader-does](what-the-leader-does.md) | Coordinators stay on the leader. Routine reports share writes and go last. | the leader's CPU, measured in the simulator |
| [handing-over-a-shard](handing-over-a-shard.md) | A planned move seals the shard, and replays nothing. | reasoning |
| [a-local-gate](a-local-gate.md) | One round of prompt answers, and later only from witnesses. | timed in the simulator; its safety is reasoning |
| [one-scheduler](one-scheduler.md) | A scheduler gives each run nodes and a weight. Programs get a process apart from the voter. | built, but for the second process |

They fit together by one rule: **each question has one owner, and everything but the ledger is a hint.** The rating says which nodes are fit, the scheduler which of those a run has, the run's placer which shard goes where, and the gate when a result may be saved.
Only the handover and the gate can affect an answer. A wrong rating, allotment or placement costs time.

## Three lines of work
Each line has one engineer, and owns these files. A step that needs another line's file is marked, and that line makes the edit, or lends the file until the step has landed.

| line | owns |
| --- | --- |
| **L**, the leader | `engine/coordinator` but for the gate's three classes, `engine/placement`, `host/Reporter`, `cluster/speed`, `health`, `leader/voters`, `leader/copies`, `store/Repairer` |
| **H**, the hosts | `engine/shard`, `links`, `channels`, `futures`, `run`, the rest of `host`, and `ReplayGate`, `ResultCommitter` and `Handovers` |
| **S**, sharing | `leader/queue`, `leader/runs`, `ledger`, `cluster/node`, `cluster/local`, the command and the clients |

`Direction` and `Report` are edited by L and H, who each add or remove only their own records. Steps marked **P** change the protocol, and those marked **F** a stored format. They come first in each line as far as their order allows, so that one raise of each number covers them.
Every step can land alone, and none leaves a message that nothing sends.

### First stage
| step | what | files | done when |
| --- | --- | --- | --- |
| L1 | The rating, for shards, borrowing, forwarding and checkpoints. **P** | see [its entry](one-rating.md) | built |
| H1 | A test that needs the gate's second round. Then one round, and `Agreed`. **P** | `BatchReceiver`, `CatchUp`, `ObservedValues`, `ReplayCheck`, `ReplayGate`; L's `Reporter`, and one case in `Coordinator` | a loss withholds results as briefly on 400 nodes as on 50 |
| H2 | `Owner.since`, `Cause.HANDOVER`, sealing and handing back. Logs are still sent again. **P F** | `Owner`, `NewOwners`, `ExecutionState`, `PreCopier`, `Checkpointer`, `ShardRunner`, `ShardStarter`, `Prefetches`, `ReplayCheck`, `Handovers`; L's `ShardMover` | the six plants are caught, and a run without losses never closes its gate |
| L2 | The simulator charges for the leader's work. | `time/Loop`, the simulator's `Core`, `Coordinator` | built |
| L3 | Reports that linger, are smaller, and go last. Views along the grid. **P** | `Reporter`, `Views`, `ViewBroadcaster`, `OpenEpoch`; S's `RunNetwork`, and a new class for the queues that `Coordinators` calls | built, but for the views; [the target is missed](what-the-leader-does.md#what-was-built) after faults |
| S1 | Disjoint first placements: each run's deal starts at another node. | `Coordinators`; one parameter of L's `Rebalancer.start` | built |
| S2 | The server and the worker as two processes. **P** | `NodeRunner`, `Node`, `NodeSettings`, `NodeIdentity`, `local`, the chart | a full heap causes no election |
| S3 | Needs in the ledger, sizes in commits, weights and reasons in views and statuses, and `FairPool` by weight. **P F** | `RunRecord`, `QueueTicket`, `View`, `RunStatus`, `FairPool`; L's `OpenEpoch` | built |

### Second stage
| step | what | files | done when |
| --- | --- | --- | --- |
| H3 | Links keep their numbers through a handover. | `Links`, `OutLink`, `InLink`, `StandbyState` | a move sends no batch twice |
| H4 | A fetch asks a live holder first, by a live corner, and is hedged within 0.25 s. Find the cause first. | `StateFetcher`, `store/Get`, `overlay` | a cut of a tenth costs 1,000 nodes at most 1.5 times what it costs 125 |
| L4 | Checkpoints before moves, moves that repay, and a hub that always has a successor. After H2. | `Coordinator`, `ShardMover`, `Standbys`, `Rebalancer`, `Assignment` | built; `million-short` has not been timed against one without moves |
| L5 | Slow voters and leaders are replaced. Repair and replacement wait 15 s for a silent node. Fewer accusations. | `VoterReconfigurer`, `Repairer`, `LayerRepairer`, `FailureDetector` | a voter with a tenth of a core is replaced, and a cut of 5 s copies nothing |
| S4 | `Scheduler` in place of `AdmissionPolicy`: order, admission, trials, suspension. | `leader/queue`, `Ledger.layers` | built |
| S5 | Allotments, and hosts only on them. Shrinking one needs H2. | `Coordinators`, `Hosts`, `ForeignRuns`; L's `NodePool` and `Views` | built, without H2; four of `night` should be faster than in turn |

### Third stage
| step | what | files | done when |
| --- | --- | --- | --- |
| H5 | Only witnesses are asked. **P** | `PacketRouter`, `ReplayCheckProxy`, `Relay`, `ReplayGate` | its plants are caught, and a paused bystander withholds nothing |
| L6 | The end by one epoch in every run, called for as soon as all hosts are idle. | `TerminationDetector`, `Coordinator`, `Reporter`, `OutcomeCollector`; one condition in H's `Checkpointer` | built |
| L7 | `idem status` and `idem trace` name slow nodes, and the time for which results were withheld. **P F** | `trace`, `ClusterStatus` | built |
| S6 | Shards that don't fit are not placed, a full worker exits, and the guessing goes. | `node/memory`; L's `Placer` and `MemoryPolicy`; H's `FailoverAdmission` | a run that fits nowhere fails once, within 30 s |
| S7 | Small runs, and one process for a client's calls. | `RunHandler`, `CheckQueue`, the clients | `hello` takes 100 ms |

**If time is short,** L1, H1, H2, L3 and H4 remove the waits that were seen, and H5 is the first to leave out. The pace between faults, which is a matter of packets and bytes on the data path, is no part of this plan. H has room for it after H4.

**Questions that only many machines can answer.** After L1 and H1: does `night` finish with sick machines, and does the rating eject any well one on rented cores? After L3: how busy is a real leader, with Ratis and the JIT, in the second after a cut?
