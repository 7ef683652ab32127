# Untangling the coordinator, the host and the runner

**Problem.** Copies of shards, lineage and a new data path all have to change three classes that each did several jobs: `Coordinator` (593 lines),
`RunHost` (756) and `ShardRunner` (632, with 21 volatile fields). They were split first, with no change of behaviour.

| Class | Lines now | What left it |
| --- | --- | --- |
| `Coordinator` keeps epochs and the end. | 320 | `ResultCommitter` (saving), `ShardMover` (placement), `MemoryPolicy`, `NodePool`, `Announcer`, `Proposer` and `EpochContext` |
| `RunHost` keeps the wiring, directions and reports. | 469 | `Lifecycle` and `HostState`, `ViewAdopter`, `ShardStarter`, `Ownership`, `Runners` and `RelaySurroundings` |
| `ShardRunner` keeps the mail and the slices, with 7 volatile fields. | 510 | `ShardStatus`, `Throttle` and `Bystander` |

## Two designs that were not taken

**`HostState` as sealed records.** An independent review proposed that, with the reason in each record. But a host enters these states when the heap is full,
and the old code took care to set its field before anything allocated. A record that can't be made would leave the host running. So the states are an enum,
and `Lifecycle` keeps the reasons. `cutShort` is no state: the host runs on as usual until its next tick. Nor is being spent, since that outlasts closing.

**`ShardStatus` as one immutable value.** The runner shows its facts at three points of a turn: after the mail, after the objects have run, and as it gives up the worker.
The first can't wait for the others, since a call that can't be suspended may take minutes. Exposure and activity change in nearly every turn, so
publishing only on a change saves nothing. That is up to three objects for each turn, in a JVM without escape analysis. It was not built or timed.
`ShardStatus` is instead a class with one writer, whose volatile writes come in the old order. The one immutable value that was free is the `Demand` that each slice
already makes. It replaces `ahead`, `objectsWait` and `behind`, so a slice has two volatile writes fewer.

## The orderings that were kept
The simulator sees no races, so these rest on reading the code.

| Written first | Then | Who relies on it |
| --- | --- | --- |
| The backlog's share, `empty` and `exposureNs` | `accountedEpoch` | `Reporter` and `isCrowded`, which trust the former only once the epoch is the current one |
| The demand | `scheduled` is cleared, or the next slice is queued | `awaitsTurn` and `Contention` |
| A source of mail | The mail is queued | `Bystander`, which must not answer for a shard that has mail from a replaced incarnation |
| A new outlook is in every shard's mail | `Bystander.follow`, `Ownership.see` and `Switchboard.follow` | Shards, which must see owners before their packets |

## How it was checked
`Verdict.trace` hashes the time of every event and the bytes of every packet, and each reading of the clock moves it. It was the same before and after
in 1,680 random schedules, of 28 workloads with 60 seeds each. Random schedules never fill a heap, so the traces of 21 classes of scripted tests were compared too,
`OutOfMemoryTest`, `ShelterTest` and `DivergenceTest` among them. All 772 were the same.

Two things first made equal runs look different:
- A checkpoint of a program's exception holds the engine's frames with their line numbers, so 144 schedules of `braid` and `tangle` changed when lines of `ShardRunner` moved.
  Both versions of the two packages were therefore compiled with `-g:source`. Idem refuses to start with `-XX:-StackTraceInThrowable`.
- `PatchedIdem` loads the simulator again for each test, and so the scratch code that printed the traces did so in a varying order.
