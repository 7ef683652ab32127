# What 0.3.0 added and removed

**Problem.** At `505b6631`, which is release 0.2.0, there were 185,000 lines in `src/main`. The aim was less code: each redesign was to delete what it replaced.

**The aim is missed.** The redesigns did delete what they replaced, but the release is mostly new features, and `src/main` grew by about a fifth.

## By module

    scripts/count-lines 505b6631

These are lines of Java, with comments and blank lines. A file that has only moved counts for nothing, and a renamed identifier counts as a line added and a line removed.

| module | `src/main` before | added | removed | after | `src/test` before | after |
| --- | --- | --- | --- | --- | --- | --- |
| bench | 4547 | 456 | 35 | 4968 | 770 | 853 |
| public/api | 3885 | 4830 | 137 | 8578 | 629 | 729 |
| public/client | 735 | 207 | 108 | 834 | 0 | 0 |
| public/examples | 3990 | 607 | 9 | 4588 | 0 | 0 |
| public/oasis | 6129 | 939 | 225 | 6843 | 1292 | 1588 |
| public/testkit | 7024 | 852 | 214 | 7662 | 22840 | 28176 |
| runtime/codecs | 1345 | 278 | 61 | 1562 | 530 | 647 |
| runtime/control | 26243 | 7715 | 2162 | 31796 | 6992 | 9129 |
| runtime/engine | 47503 | 12993 | 2383 | 58113 | 12638 | 14935 |
| runtime/node | 12789 | 4270 | 1019 | 16040 | 13523 | 14858 |
| runtime/reference | 3931 | 106 | 13 | 4024 | 3112 | 3159 |
| runtime/s3 | 0 | 734 | 0 | 734 | 0 | 256 |
| runtime/storage | 5093 | 474 | 174 | 5393 | 291 | 291 |
| runtime/transport | 6857 | 577 | 64 | 7370 | 2147 | 2253 |
| runtime/verifier | 30182 | 5025 | 522 | 34685 | 4676 | 4882 |
| testing/bugs | 71 | 3 | 8 | 66 | 51 | 45 |
| testing/corpus | 7022 | 1110 | 9 | 8123 | 0 | 0 |
| testing/fuzzer | 2104 | 705 | 7 | 2802 | 73 | 133 |
| testing/runner | 588 | 9 | 3 | 594 | 206 | 206 |
| tools/cli | 14121 | 3101 | 1228 | 15994 | 12409 | 14991 |
| tools/workloads | 638 | 446 | 3 | 1081 | 20 | 20 |
| all | 184797 | 45437 | 8384 | 221850 | 82199 | 97151 |

## What was added

These are the new files of each package, in lines.

| feature | where |
| --- | --- |
| [Parallel collections](parallel-collections.md) and JSON | `api/data` 3,000, and `api/spi` 750 |
| [Reuse](remembered-tasks.md) of tasks and objects | `engine/skipping` 2,700, `engine/reuse` 1,900, `cluster/cache` 400, and the fuzzer of edits 600 |
| [The scheduler](one-scheduler.md) | `leader/queue` 1,700 |
| Input from S3 | `cluster/bucket` 1,100, and the module `s3` 700 |
| The rating of slow nodes | `cluster/speed` 1,300 |
| The example `deals` | 550, and 450 for its generator and plain loop |
| More values, and resources | `verifier/runtime` 650, `verifier/resources` 450, and 950 in the corpus |

## What was removed

| what | files that went | replaced by |
| --- | --- | --- |
| [Spilling the logs](spilling-the-logs.md), which was off | `SpillFolder`, `Spill`, `SpillDisk`, `BatchIndex`, `LogLostException`, `PageCache` and the simulator's `NodeSpills`: 580 lines | nothing |
| The first queue | `AdmissionPolicy` and `RunQueue`: 460 | the scheduler |
| Two of the four detectors of slow nodes | `Stragglers`, `Speeds` and `NodeSpeeds`: 180 | one rating |
| Our own requests to S3 | `S3Endpoint` and `TimedUploads`: 200 | Amazon's SDK |

So each replacement is several times as large as what it replaced. The queue had to gain shares, trials and allotments, and the rating had to tell a slow node from a busy one.

## What is left to delete

A search for repeated runs of six lines or more found 1,188 pairs of places. All but 64 are alike only in shape, such as imports and declarations of options. A search for methods and constants of `src/main` that nothing names found one, `FaultInjector.hasBackup`, which is gone.

| repeat | verdict |
| --- | --- |
| Twelve calls of `RunState`'s constructor, with 14 arguments each | Replaced by one private draft that each change edits. |
| The same pattern in `NodeSettings`, `Origin` and `RunRecord` | Left. With four or five calls each, a draft would save next to nothing. |
| The list of value types in the reference and in the check, and `ModelLinks` beside `TcpLinks` | Left. They are about 20 lines each, and the first pair judges each other. |
| Three virtual loops in tests | Left. They are in two modules, and differ in whether a task that is due at the very end runs. |

The larger savings that an independent review of 0.2.0 saw were not made, since each needs another round of fault tests. They are one progress note in place of three records (about 300 lines), one interval for checkpoints (120),
a process for each run in place of the classes that blame a run for a full heap (900), and a Raft that the simulator can run (2,000). Those sizes are the review's estimates.
