# Classes take the field's words

**Problem.** An independent review found 84 classes whose names an engineer who knows Flink and Raft could not guess, and five names that each meant two things.
They could not be renamed while stored records depended on names. Since records have numbered fields, they can.

**Decision.** 149 classes were renamed at once, when no other work was open, and a *lasting* blob became a *durable* one. The API, the examples, the keys of `--json`, the metrics and the names of files on disk did not change.
`Ledger`, `Image` and `Layer` stay: the field uses them in these senses too, and *snapshot* already means Raft's.

Older pages of this journal use the old names.

| package | renamed |
| --- | --- |
| `cluster.client` | `Canvass` is `ScatterGather`, `Follower` is `ResultStream`, `Layout` is `ShardMap`, `LeaderLine` is `LeaderClient` |
| `cluster.consensus` | `DiskMark` is `WatermarkStore`, `Growth` is `ReconfigurationMarker`, `HeldSeat` is `LocalVoter`, `Impasses` is `ElectionUnblocker`, `Lease` is `CachedHardState`, `LeaseKeeper` is `HardStateCache`, `Mandate` is `CheckQuorum`, `Memo` is `RestartMarker`, `Promises` is `HardState`, `Reopening` is `RecoveryHandshake`, `SeatDisk` is `VoterDisk`, `Seats` is `LocalVoters`, `Stalemate` is `NoLeaderReporter`, `Survey` is `HandshakeReplies`, `Timing` is `ElectionTimeouts` |
| `cluster.consensus.ratis` | `GrowthFile` is `ReconfigurationMarkerFile`, `Intake` is `AppendSerializer`, `LoggedDraws` is `LoggedLeaderNonces`, `MemoFile` is `RestartMarkerFile`, `Newcomer` is `JoiningVoter`, `Reserve` is `DiskBallast`, `SeatArchive` is `OfflineVoterReader`, `SeatFolders` is `VoterFolders`, `SeatStorage` is `VoterStorage`, `Strangers` is `UnknownCandidates`, `Voter` is `RatisReplica` |
| `cluster.health` | `Duties` is `ProbeAssignment`, `RollCall` is `BaselineProbes`, `Signal` is `HealthMessage` |
| `cluster.leader` | `Custody` is `ReplicationCheck`, `Denials` is `RejectedBlobs`, `Latecomers` is `LateNodeNotifier`, `NodeDesk` is `NodeHandler`, `RecoveryDesk` is `RecoveryHandler`, `RunDesk` is `RunHandler`, `Reads` is `ReadBatcher`, `SeatKeeper` is `VoterReconfigurer`, `Vetting` is `PlanCheck`, `Confirmations` is `SaveConfirmer` |
| `cluster.ledger` | `Account` is `DiskReconciliation`, `Applicant` is `NodeIdentity`, `Booking` is `RunOptions`, `Extent` is `IndexProgress`, `Lineage` is `LeaderHistory`, `Pieces` is `PartialEntries`, `Standing` is `NodeState`, `Ticket` is `QueueTicket`, `Tickets` is `QueueTransitions` |
| `cluster.membership` | `Places` is `GridPositions` |
| `cluster.node` | `Crowding` is `SmallHeapMode`, `Rehearsal` is `WarmUpRun`, `Stage` is `WarmUpNetwork`, `Suspects` is `CrashLoopGuard`, `Thrashing` is `ThrashingDetector`, `Tidying` is `FullGcPolicy` |
| `cluster.overlay` | `Hops` is `NeighbourSender`, `Pair` is `PeerSession`, `Receipts` is `Acknowledgements`, `Search` is `PathSearch` |
| `cluster.protocol` | `Mark` is `CommitWatermark`, `Seat` is `VoterId`, `SeatReport` is `VoterReport`, `Seating` is `VoterConfiguration`, `Vitals` is `ProcessMetrics` |
| `cluster.recovery` | `Absentees` is `MissingNodeProbe`, `Findings` is `DiskInventory` |
| `cluster.store` | `Catalogue` is `BlobCatalogue`, `Drafts` is `TemporaryFiles`, `Headway` is `FetchProgress`, `Shelf` is `RetentionClass`, `Spread` is `BroadcastTree`, `Surveys` is `DiskLister`, `Turns` is `AsyncSemaphore`, `Restarts` is `DiskRestarts`, `Writes` is `PendingWrites`, `LastingCopy` is `DurableCopy`, `LastingFiles` is `DurableFiles` |
| `cluster.time` | `Repetition` is `RepeatingTask` |
| `cluster.transport` | `Era` is `ClusterGeneration`, `GoBetweens` is `RaftRelays`, `Idleness` is `IdleTimeout`, `Inflow` is `InboundMonitor`, `Reach` is `ConnectivityCheck`, `Strangers` is `UnauthenticatedConnections`, `Stalls` is `StarvationDetector`, `FoundingRight` is `BootstrapToken` |
| `engine.channels` | `Jams` is `BlockedChannels`, `Post` is `ChannelTable`, `PostImage` is `ChannelTableImage`, `Sweeper` is `ChannelCollector`, `Dispatch` is `BatchAssembler`, `Arrivals` is `BatchReceiver` |
| `engine.coordinator` | `Announcer` is `ViewBroadcaster`, `Fillings` is `HeapOverflows`, `Outage` is `OutageTimer` |
| `engine.frames` | `Strand` is `ContinuationContext`, `StrandThread` is `ProgramThread` |
| `engine.futures` | `Audience` is `SubscriberTree`, `Parcel` is `ValueBatch`, `Sightings` is `ObservedValues` |
| `engine.host` | `Backlog` is `UncommittedBytes`, `Backlogs` is `UncommittedBudget`, `Breakdowns` is `MachineErrors`, `Bystander` is `ReplayCheckProxy`, `Expenses` is `CheckpointCosts`, `Intake` is `RestoreLimiter`, `Launcher` is `StateFetcher`, `Shelter` is `FailoverAdmission`, `Silences` is `UnreachablePeers`, `Switchboard` is `PacketRouter`, `RelaySurroundings` is `RelayEnvironment` |
| `engine.insight` | `Doing` is `ObjectActivity`, `Effort` is `CoreUsage`, `Glance` is `ObjectSummary`, `Occupation` is `CoreActivity`, `Podium` is `TopK`, `Silence` is `UnresponsiveShard`, `Stoppage` is `BlockedGroup`, `Tally` is `SummaryBuilder` |
| `engine.links` | `Burst` is `PacketBuffer`, `Conveyor` is `WriteCoalescer`, `Slack` is `LingerEstimator` |
| `engine.partition` | `Grain` is `ShardGranularity`, `Line` is `PlacementOrder`, `Walk` is `LocalityOrder` |
| `engine.placement` | `Forecast` is `PlacementProblem` |
| `engine.ports` | `Room` is `SharedHeap` |
| `engine.protocol` | `Agreement` is `ReplayAgreement`, `Census` is `TerminationCounts`, `Exposure` is `WorkAtRisk`, `Inquiry` is `DeadlockProbe`, `Obstacle` is `WaitForEdge`, `Offer` is `StandbyState`, `Succession` is `StandbyAssignment`, `Withholding` is `WithheldResults` |
| `engine.run` | `Course` is `ExecutionState`, `Holdup` is `BlockedReason` |
| `engine.serving` | `Findings` is `OutcomeReporter`, `Glances` is `ObjectInspector`, `Policies` is `ServicePolicies` |
| `engine.shard` | `Dismissal` is `ShardCancellation`, `Interims` is `PreCopier`, `Outlook` is `RunView`, `Surroundings` is `ShardEnvironment` |
| `engine.trace` | `Birth` is `ShardOrigin` |
