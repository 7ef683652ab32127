# Tests that decide

**Problem.** An independent review of 0.2.0 found seven tests of open bugs that passed either way, by `@OpenBug(sometimes = true)`, and three checks that had been loosened. `ShortPipelineTest` passed only with its own seed.
A test that passes either way can't say that its bug is fixed, or that it is back.

**Decision.** No limit, workload or first seed changes. Where one try may be lucky, every one of several must hold. Such a test stops at the first failure, so it costs more only once its bug is fixed. The option is deleted.

## The tests that passed either way

Two of the review's seven lost their marks when their bugs were fixed, and two others had gained one since.

| test | what was seen | now |
| --- | --- | --- |
| `GatheredRingTest` | The ring was spread in each of the seeds 1 to 4. | All four must hold. |
| `ManyDetoursTest` | The bug shows in its one schedule, which a seed fixes. | It must show. A change of timing could make that schedule lucky, and the test then says so. |
| `TasksTest`, a burst of longer tasks | [Nine of twelve seeds](bugs/burst-of-tasks-is-lent-unevenly.md) were over the limit. | All twelve must hold. |
| `TasksTest`, a lender that is drained | It held, but nothing showed that the lender had moved. It had, in both runs of 16 of the 20 seeds. In those the stalled run ended at most 14 ms after the calm one. | The old bound on the mean stays. It must also hold for the seeds with a move, which must be at least half. **The known issue is closed.** |
| `ReturningDiskTest` | Slow nodes might not meet within its 10 s. | It watches for two minutes. |
| `MemoryGuardTest` | Two or three nodes fell silent in each of four tries, on four busy cores. | Eight clusters in a row must hold. The rate on an idle machine was not measured. |
| `TwoProcessesTest` | A starved worker's shards went to a second worker. | That is [fixed](bugs/one-large-object-takes-node-after-node.md), and the mark is gone. |

A first version of the drained lender's case demanded a move in every run, and failed: four runs of forty end before it.

## Those that had been loosened

| test | now |
| --- | --- |
| `TroughsTest` took the mean of three seeds, since its first gave 0.51 against a limit of 0.5. | **Restored, and stricter.** Each seed must hold alone. They give 0.43, 0.33 and 0.37. |
| `TasksTest` took the mean of twenty seeds. | **The mean stays.** One pair of schedules [differs by the whole stall](bugs/move-drops-work-done-ahead.md), either way, with no move. What the single schedule tested was a move, which the drained lender's case now asserts. |
| The check of D6 says "could not tell" for a run that ends late. | **Not changed.** D6 promises progress, and [nothing passes that failed before](restored-checks.md). |
| `FinancialModuleTest` had a name that its expected loss contradicted. | It is renamed. |

## `ShortPipelineTest`

Its seed 2 had lost 2.56 s to a fault, against a limit of 2.5. The system has changed since, and the test has not. These are the mean seconds lost, with `-Didem.seed`:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lost | 1.17 | 2.40 | 1.28 | 1.19 | 2.24 | 1.17 | 1.34 | 1.77 | 2.13 | 1.41 |
| faults timed | 6 | 6 | 5 | 5 | 6 | 4 | 5 | 6 | 6 | 5 |

All are within the limit. Seed 6 would still fail the test, since its run is over before a fifth fault can be timed.
