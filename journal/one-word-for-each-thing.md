# One word for each thing

**Problem.** [The renaming](renames.md) reached only the names of classes. An independent review found that the control group's methods and its page still said lease, memo, growth and draw,
that "survey", "witness", "settled" and "roll call" each had several meanings, and that the page listed exceptions with no diagram of states.

**Decision.** [The page](../docs/internals/control-group.md) was rewritten from the code, in the words of [the glossary](../docs/glossary.md). The code got the same words later: see [below](#the-renames-in-the-code).
No test of the prose was made beyond `DocumentsTest`, which checks links and the names of classes.

## The choices

The field's word wins, then the class's name. A word that users see in `--json`, a metric or a folder keeps that meaning.

| word | keeps this meaning | why, and what lost |
| --- | --- | --- |
| survey | A leaderless node asks what the voters' disks hold. | The class's name, `RecoveryHandshake`, loses here: it is no part of `cluster recover`, and a handshake is TLS's. The requests and methods already say survey. Viewstamped Replication calls this step recovery, which is taken. |
| witness | The archive, as a record outside the cluster. | It is a folder's name in users' archives. In Raft's literature a witness is a voter without data, which our replica that "is a witness" is not. That one is now *intact*. |
| settled | A cluster with nothing left to repair. | It is a key of `--json` and a metric. A disk is *reconciled*, as `DiskReconciliation` says, and a future is *resolved*. |
| roll call | `voters/RollCall` | The other is already the class `BaselineProbes`. |
| cached hard state | The floors in shared memory. | In Raft a lease is a leader's, and `RevocationLease` is a true lease. This record grants nothing. |
| restart marker, reconfiguration marker | What were the memo and the growth. | They are the classes' names. |
| nonce | A leader's random number. | `LoggedLeaderNonces` has it, and "draw" also means sampling in programs and simulators. |
| state folder | Where the records outside the data folder live. | It is `--state` and `NodeSettings.stateFolder`. The cluster's folder is only its default. |

Two words keep several uses. *Fence* means the same act wherever it appears. *Recovery* is the command, and also the field's word for restoring a shard, which no sentence on the control group needs.

The diagram shows a replica's states, not a node's, since a node may have a closed replica and its replacement at once. The states are read from `LocalVoter`'s flags and its `Fence`. An enum with those six names would be the next step.

## The renames in the code

All of these have been made, but for the rows marked †, and `haveSettled`, `settledNs` and `UNSETTLED_NS` in the coordinator and the placer, which were being rewritten. `LocalVoters.voters()` became `loaded()`, since its callers would have read `replicas.replicas()`.

A script replaced whole tokens, within the packages that each row names, and left strings alone. Each file's tokens before and after were then compared. No string had changed, and no two names had become one, so nothing is shadowed.
The lists of `ProtocolShapesTest` and `StoredShapesTest` differ only in the names of fields, which are not sent or stored.

Three things make a rename more than mechanical.

- **Keep every string that names a file or a key:** `growth-`, `.lease`, `.mark`, `.era`, `era`, `era-`, `era=`, `mark`, `settled`, `witness/`, and `settled` in JSON and metrics.
- **Keep the old names in `upgrade/`** and in its descriptions of layouts, such as `"Growth"`, `"Memo"`, `"Era"` and `SETTLED`. They describe what old builds stored. Today's stored records have tags, so their fields and constants can be renamed.
- **Messages without tags are numbered in the order of their names** (`RecordCodec.kindsOf`). So renaming one changes the protocol. Make the rows marked † only in a release that raises the protocol's number anyway.

| where | was | is |
| --- | --- | --- |
| `consensus` | `RecoveryHandshake`, the field `handshake`, `HandshakeReplies` | `Surveyor`, `surveyor`, `SurveyReplies` |
| `consensus` | `isWitness`, `witnesses`, and "witness" in the comment of `UnusedReplicas` | `isIntact`, `intact`, "intact" |
| `consensus`, the simulator's disks | `lease`, `keepLease`, `readLease`, `leaseBeside` | `cachedHardState`, `keepCachedHardState`, `readCachedHardState`, `cachedHardStateBeside`. A variable of the type `HardStateCache` is `hardStateCache`. |
| the same, and `node` | `memo`, `keepMemo`, `memoDueNs`, `MEMO_GAP`, `MEMOS` | `restartMarker`, `keepRestartMarker`, `restartMarkerDueNs`, `RESTART_MARKER_GAP`, `MARKERS` |
| the same | `growth`, `keepGrowth`, `keptGrowth`, `GROWTHS` | `reconfigurationMarker`, `keepReconfigurationMarker`, `keptMarker`, `MARKERS` |
| `LocalVoters`, `WatermarkStore` | `expectGrowth`, `noteGrowth`, `moveGrowthTo`, `forgetGrowthBeyond` | `expectReconfiguration`, `noteReconfiguration`, `moveMarkerTo`, `forgetMarkerBeyond`. Leave `Revocations.onGrowth`. |
| `control`, `transport`, `client`, `archive`, wherever it is a leader's or a generation's number | `draw`, `draws`, `drawsUpTo`, `latestDraw`, `keepDraws`, `syncedDraws`, `inheritedDraw`, `leadersDraw`, `serialsByDraw`, `numbersByDraw` | The same with `nonce`. Leave the draws of chance, such as `drawDelayNs`, and `DiskBallast.drawIfShort`. |
| `control`, wherever the type is `CommitWatermark` or `WatermarkStore` | `mark`, `keepMark`, `markIn`, `clearMark`, `restoreMark`, `markFile` | The same with `watermark`. The engine keeps `mark` for merges. |
| `control`, wherever the type is `LeaderHistory` | `lineage` | `leaderHistory` |
| `LocalVoter`, `LocalVoters` | `voter()` and `voters()`, which return `Replica`s; the field `replica`, which is a `VoterId` | `replica()`, `replicas()`; `voterId` |
| `VoterReconfigurer`, `VoterFolders` | `seat`; `reserve`, `giveUpReserve` | `addReplica`; `ballast`, `giveUpBallast` |
| `index`, `store`, `DataFolder` | `UnnamedBlobs.isSettled`, `settle`, `unsettle`; `ResultIndex.isSettled`, `ResultNames.isSettled`, `ofSettledDisk` | `isReconciled`, `reconcile`, `forgetReconciliation`; `isReconciled`, `ofReconciledDisk` |
| `ledger` | `DiskReconciliation.SETTLED` | `RECONCILED`, with the same tag |
| `engine.futures`, `links`, `channels`, `checkpoint`, `shard` | `isSettled`, `settled`, `unsettled`, `UNSETTLED`, `unsettledInFlight` | The same with `resolved` |
| `AdmissionPolicy`, `Handovers`, `Rebalancer`, `LocalRoll` | `haveSettled`; `haveSettled`; `settledNs`, `UNSETTLED_NS`; `settleAdded` | `areSteady`; `haveEnded`; `steadyAtNs`, `UNSTEADY_NS`; `keepOrDropAdded` |
| `store`, `leader` | `DiskLister.Survey`, `DrainAudit.Survey`, `CopyCensus.Surveys`, `DiskService.survey`, `surveyed`, `areSurveyed`, `surveysByDisk`, and the comments of `Trimmer` and `Collector` | The same with `Scan` |
| `store` † | `BlobRequest.Survey` | `BlobRequest.Scan` |
| `engine.reuse` † | `CacheMessage.Survey`, `Seeker.survey` | `CacheMessage.GetCatalogue`, `askForCatalogues` |
| `queue`, `coordinator` | `LoadSurvey`; `HistorySurvey`, `Coordinator.survey` | `LoadPoller`; `HistoryPoll`, `pollHistories` |
| `recovery` | `Recovery.survey` | `Recovery.inspect` |
| `verifier` | `suspension/Survey`; `StaticAccess.survey`, `WaitGuards.survey` | `RewriteSites`; `analyze` |
| comments | "roll call" in `CutDetector`; "witness" in `SubmissionLog`; "the cluster's folder" in `consensus`, where the state folder is meant | "baseline probe"; "record"; "the state folder" |

## The renames in other pages

| page | was | is |
| --- | --- | --- |
| `docs/failures.md`, `docs/operations.md`, `docs/recovery.md`, `docs/known-issues.md` | note of progress | progress note |
| `docs/failures.md` | the space that the voters hold in reserve | the voters' ballast |
| `docs/internals/checkpoints.md` | an unsettled future | an unresolved future |
| `docs/internals/runs.md` | `queue/LoadSurvey`; marks of the ledger | `queue/LoadPoller`, with the class; positions of the ledger |
| `docs/archive.md`, `docs/recovery.md` | a mark under `witness/` | a position |
| `testing/promises/README.md` | memo | restart marker |
| `docs/internals/control-group.md`, `docs/glossary.md` | The classes above, and the glossary's last column | Change them with the code. Only the names of files then stay in that column. |

The known issues keep their names, such as `copy-keeps-the-seat-of-a-pair`, since they are keys. Entries of this journal keep the words of their time.

## Where the old page and the code disagreed

The new page follows the code in each case. None of these looked like a fault in the code.

| the page said | the code does |
| --- | --- |
| The watermark is in a file `watermark`. | The file is `mark`. |
| The notes are in the cluster's folder. | They are in the state folder. All but the partner file fall back on `~/.cache/idem`, and a node with a state folder of its own notes its generation in `era-…`, not in `cluster.properties`. |
| A recovery fences, waits for the missing nodes and begins a new generation. | It waits and begins a generation only for a new group, and fences only if it gives up a history. |
| The suspension of deletions is a recovery's first entry. | The nodes' joins come before it. It precedes all that is taken from the disks. |
| The file `growth-…` has a watermark. | It has a log position and a list of voters, with no nonce. |
| A restart within 15 s reopens by the lease. | A lone voter's does not, which only a blank cell in a table showed. |
| A replica is lost if it fails a checksum, or is a first voter's and empty. | So is one that fails to open for any other cause but a lock that is still held, and a lone voter's that a survey shows to be behind. |
| A roll call goes to every server in the ledger. | It passes over those that were removed or replaced. |
| A node that joins with an empty replica records it as unused. | It does so only if that replica is still closed. |
| A tombstone wins over any record of its run. | A hold wins over the tombstone. |
| Nothing. | The permit, the founding note, the clients' memory and the order of recoveries were missing. |
