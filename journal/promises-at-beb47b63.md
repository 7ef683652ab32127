# The promises at `beb47b63`

An independent check brought [the list](../testing/promises/PROMISES.md) up to servers of two processes, packed results, input in S3, shares, allotments and clients that keep their connections. It added D131 to D136,
seven scenarios, and a program whose results share packs. It was also the second reader of the tests that changed since `34a3c641`.

## Audits

There were 21 audits on three commits, as changes landed. They had 216 faults, 131 runs and 81,333 results. **No result had a wrong byte. One recovery left nine results missing that it could have computed again,** which is now fixed.

All had seed 80. Every server had two processes, except on nine nodes. "Packs" marks the workload `bills`, and "fixed" is `beb47b63` with that fix.

| Commit | Audit | Faults | Runs | Results | Broke |
| --- | --- | --- | --- | --- | --- |
| `a1dd9696` | `back_to_back` | 67 | 4 | 230 | nothing |
| `a1dd9696` | `packed_results`, with kills of all | 17 | 7 | 4,480 | nothing |
| `a0f33812` | `two_processes`, packs | 23 | 10 | 4,830 | nothing |
| `a0f33812` | `lost_packs` | 1 | 3 | 3,630 | nothing |
| `a0f33812` | `staying_clients` | 2 | 2 | 42 | nothing |
| `a0f33812` | `power_cuts`, packs | 9 | 3 | 2,112 | nothing |
| `a0f33812` | `bucket_input` | 10 | 9 | 1,718 | nothing |
| `a0f33812` | `lost_group`, packs | 1 | 5 | 2,803 | nothing |
| `a0f33812` | `packed_results` | 8 | 3 | 1,621 | nothing |
| `a0f33812` | `restored`, packs | 1 | 4 | 3,153 | nothing |
| `a0f33812` | `dealt_to_disks`, packs | 7 | 9 | 5,521 | nothing |
| `a0f33812` | `archived_runs`, packs | 11 | 6 | 3,175 | nothing |
| `a0f33812` | `fair_shares` | 1 | 15 | 16,354 | nothing |
| `a0f33812` | `skipped_objects` | 11 | 16 | 498 | nothing |
| `a0f33812` | `power_cuts`, packs, after an upgrade from `505b6631` | 5 | 3 | 806 | D31 |
| `a0f33812` | `restored_in_part`, packs | 1 | 3 | 7,230 | D16, D43, P2 |
| `a0f33812` | `frequent_kills`, packs, on nine nodes | 4 | 7 | 2,389 | nothing |
| fixed | `restored_in_part`, packs | 1 | 3 | 7,230 | nothing |
| fixed | `two_processes`, packs | 23 | 11 | 5,478 | nothing |
| fixed | `allotted_runs`, on nine nodes | 3 | 4 | 5,862 | could not tell |
| fixed | `packed_results` | 10 | 4 | 2,171 | nothing |

In `allotted_runs` the leader's log shows both runs being given nodes of their own, and both gave the reference's bytes. But no `status` was answered for 100 s, while nine busy nodes and some tests shared the four cores,
so the record does not show it. We put that silence down to the load, since one leader's control thread stood still too, and did not try it on free cores.

One more trial was scripted apart, on one node at `a0f33812`. Its runs had 9,000 results that were empty, equal, or a byte either side of 128 KiB, so that some packs were empty or alike. They matched the reference when fetched,
as input beside a deletion, with `--reuse`, after a recovery, from the data folder and from the archive.

## What it found

- **A run that was computed again finished without some of its results.** In `restored_in_part` a recovery marked 1,184 results as missing, and started their run again. It finished with nine still missing, from two packs, and `wait` and `results` exited with 1.
  The gate is shut for all of such a run. It told the shard that a result was saved as soon as its name and hash were known, and only then proposed the new holders. So the shard had let go of the bytes if that proposal failed. The voters changed
  in those seconds, which we take for the cause of the failures, though no log shows them. With the gate open, `SaveReceipts` made the same mistake. Both are older than packs.
  Now a missing result counts as saved only once it has holders (`SavedResult.standsFor`), and the shard hears that at its next report, 0.3 s later. A new case of `SavingTest` fails on both paths without that. It is the evidence, since an audit meets the race only by chance.
- **`verify` rejects a sound run of a bundled example that went through an upgrade.** A run of `tally` began on the release, and started again on the new build, with the classes that it had. Its manifest names the new build, whose `tally` has changed since.
  So `verify` exits with 1, and asks for `--allow-changed-example`, with which it confirmed all 40 results. Jars are not judged so. The manual now says this. The audit was left as it is, so an upgrade from the release still breaks D31.
  A manifest that also named the build of the submission would mend it.
- **Running a program again no longer mends an earlier run's lost results,** if those were packed, since runs don't share packs. This is by reading. D39 promises only the same bytes, which held.
- A submitter's runs are wired one at a time on each node. On these crowded cores the last of ten was accepted after 113 s, and another submitter's after 40 to 60 s. Shares begin only in the queue.

## The change to the gate

[The argument](losses-among-hundreds.md#why-earlier-homes-need-not-be-told) holds, by reading. These cases were tried against it:

| Case | Why it is safe |
| --- | --- |
| A value is still on its way, or in a log, when the gate opens. | Its sender had seen it. If that lived, it has had it compared. If not, the receiver drops its mail from the view on, and told the home of all before that. |
| A shard in a long call skipped a view. | Its host answers for it only while none of its sources has been replaced, and the next view is compared with the last that it took. |
| The leader changes, or a deposed one sends a view. | A new one begins at 0, and what an old one says stays true. |
| A home is lost again, or is handed over. | The first makes it new, and the second leaves `since` as it was. |

The rule matters only if a replay differs, which no audit stages. `SightingsTest` counts the batches that are sent, but no test makes a value differ across three losses.

## Changes to the checker

- **Copies of packed results** are found by the reference's bytes. A first version read the layout of Idem's index, and added up the copies of different packs, so two packs on two disks each would have passed for four copies.
- `PromiseCheckerTest`'s records are from before all this, so it exercises none of the new judges. `lost_packs` shows that the search finds what a pack held: all 39 results that Idem called missing were among those that it had found there.

## The changed tests

| Test | Verdict |
| --- | --- |
| `SlowNodesTest` (1,000 nodes, now 300) | Rightly changed, but **a bound was traded.** On 1,000 nodes a node had to be back within 2 s of being well, and now within 21 s, as designed. The new case bounds that from both sides, and still finds it within a second. |
| `ParkedTasksTest.theirProgressTakesNoRoomDuringThatRestore` | Stricter. It has the same limit and more samples. On the code of `34a3c641` it fails, with 12.8 MB against 6.3. |
| `SubmissionTest.theLargestCluster…` | As strict. Only a program with children still gets that many shards, and a new case has the other. |
| `CrowdingTest`, `SchedulerTest` | As strict or stricter. An eviction is now in the ticket, and they compare it. |
| `AmbiguousCsvTest` | Stricter. The old case must now pass, and the mark has moved to what is left. That is still a wrong answer, and is listed as one. |
| `JavaClientTest.tasksAreRememberedUnasked` | Rightly changed. The case before it has lost `--remember`, and so checks that tasks are remembered unasked. |
| `SavedForGood` | As strict. It hashes each result's own bytes. |
| `reusing.py`, `EditsInStatusTest`, the rest of `SkippedObjectsTest` | As strict. They only lose an option that is now the default. |
| `Wedge` in `StatusTest` | As strict. The report must still not mention the other run. |
| `DocumentsTest` | Rightly changed, since the README is to name only losses and wrong answers. A bug that is filed under the wrong heading would escape it. |
| `RecoveryCostTest.aCutThatTakesTwoVoters…` | As strict. Its assertions are about 200 blobs, which 200 results no longer make. |
| `ReusedStateTest` | Rightly changed. Only a cluster with a new id is freed from an old folder's note, and that is what the former open bug now uses. |
| `StealsTest`, `ReplyPiecesTest`, `KotlinAdviceTest`, `ReportsTest` | As strict. They follow a cap, a size and two messages. |
| `ObjectsReadInputTest`, `StoredShapesTest`, `S3StoreTest`, `ShelterRoomTest`, `SpeedProbeTest`, `Squares` | As strict |
| `AppendedResultsTest.checkpointsHold…` | Rightly changed. It skips the moments before any checkpoint, and must still have a sample within the same bound. |
| `SkippedObjectsTest.aRunStartsAgain…` | It has the same assertions, on another input, whose objects have a smaller share of the time. So it no longer shows that `small` itself is guessed at. |
| The edit fuzzer | Its assertions are the same. A third of the models now get no edit of code or files, and two thirds of the lines skip objects, where half did. |
| The copy of the script `real-slow-node` | Its limits are the same, but its client shares the slow node's core. The original needs five cores, and was not run. |

## What this does not show

Two audits shared four cores with builds, and the machine's load was 50 to 175 on 32 cores, so each had few runs. No cluster had over nine nodes, so nothing that was changed for hundreds was exercised.
The places in S3 were refused by an honest client, so a node's own check is left to `BucketInputTest`. No object changed during a run, and none was Parquet or gzip. No run was reused after an edit of its code.
Changes after `beb47b63` were not audited. There was no rolling upgrade, and nothing measured shares of the cores. Every audit that the table lacks was not run.
