# What the review's scripts say after the last fixes

Each of the 124 bugs of the independent review came with a script that shows it. All were run on `e9113150`, six at a time on a busy machine, and 119 saw the right behaviour.

| script | what it said |
| --- | --- |
| [one-large-object-takes-node-after-node](bugs/one-large-object-takes-node-after-node.md) | The bug showed, in one trial of six. It is a known issue again. |
| [moved-object-waits-for-a-dropped-array](bugs/moved-object-waits-for-a-dropped-array.md) | It could not tell, since its time ran out. |
| [lost-leaders-log-renumbers-runs](bugs/lost-leaders-log-renumbers-runs.md) | It can no longer set its scene. |
| [recover-skips-a-run-in-the-backup](bugs/recover-skips-a-run-in-the-backup.md) | Nor can this one. |
| [failed-submit-runs-later](bugs/failed-submit-runs-later.md) | It could not tell, since every submission was accepted. With fewer scripts beside it, on a slightly earlier commit, it saw the right behaviour. |

The entries of the second to fourth say how changed copies of their scripts fared. The review's generator of random programs ran 910 fresh schedules in six modes before the last few fixes, and none failed.

## Copies that follow the renames
Five scripts name files or classes that have moved. Their copies differ only in these words.

| script | was | is |
| --- | --- | --- |
| `saved-on-one-disk-while-founding` | `.blob().sha256()` | `.sha256()` |
| `replay-loses-childs-credit` | `StrandThread` | `ProgramThread` |
| `slow-submission-is-collected`, `refused-submission-blocks-a-run`, `unreadable-index-lets-results-be-collected` | `cluster/src`, `idem-cluster-*.jar` | `runtime/storage/src`, `idem-storage-*.jar` |

## At `1d730041`
All 148 scripts ran, three at a time on a busy machine, and 129 saw the right behaviour. Two saw their bug. [One](bugs/short-outage-restarts-the-whole-run.md) had come back with [a first fix of another](bugs/runs-wait-for-holders-or-space.md), and passes again.
The script of `verify-cant-check-a-stopped-run` lacks the `--allow-incomplete` that such a run now needs. The other 17 could not tell, and these tests stage their cases.

| script | why it could not tell | test |
| --- | --- | --- |
| `results-lost-through-interim` | It no longer compiles. | `SavingTest.anOwnerThatIsFencedOffIsNotToldSo` |
| `replay-disagrees-unnoticed` | The same. | `DivergenceTest` |
| `lone-founder-rolled-back-simulated` | The same. | `OldDisksTest.aFounderWhoseDiskGoesBackToWhenItVotedAloneWaitsForTheOthers` |
| `saved-on-one-disk-while-founding` | The same. | `CustodyTest.nothingIsNamedOnOneDiskWhileTheFirstNodesAreJoining` |
| `large-value-never-arrives` | The same. | `SlowValuesTest` |
| `replay-loses-childs-credit` | The same. | `OpenMemoryBugsTest.aParentThatIsReplayedHasCreditForItsChild` |
| `unreadable-index-lets-results-be-collected` | It names files that have moved. | `UnreadableFilesTest` |
| `slow-submission-is-collected` | The same. | `CustodyTest.whatIsGoneBeforeItIsNamedIsStoredAgain` |
| `refused-submission-blocks-a-run` | The same. | `RepairerTest.anOrphanIsCollectedWhileARunIsRunning` |
| `recover-on-a-new-build-deletes-results` | Its earlier build failed. | `OtherFormatTest` |
| `remove-outruns-repair-of-a-returned-disk` | It can't set its scene. | `LeavingDisksTest.resultsLeaveADiskThatIsNotYetOnRecordAsTheirHolder` |
| `lost-leaders-log-renumbers-runs` | The same. | `UncommittedTailTest` |
| `recover-skips-a-run-in-the-backup` | The same. | `TrueRecoveryTest.aRunThatWasRunningInTheBackupGetsItsLaterResultsAndItsEnd` |
| `failed-submit-runs-later` | A file was renamed while it looked. | `GivingUpTest.aSubmissionThatGetsNoAnswerIsNamedSinceItMayYetRun` |
| `moved-object-waits-for-a-dropped-array` | Its time ran out. | `FutureTableTest.theHolderOfABlankArrayRunsThoughAnImageNoLongerNamesIt` |
| `dead-arrays-fill-the-heap` | The same. | `OpenMemoryBugsTest.aPagedStateLetsGoOfTheArraysThatItHasDropped` |
| `many-halts-starve-the-leader` | The reference ran out of its 600 MiB on 32 cores, as that of 0.2.0 does. | `ManyFailuresTest`, `OutcomeCollectorTest` |
