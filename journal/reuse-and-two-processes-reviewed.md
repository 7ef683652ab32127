# An independent review of reuse and of a server's two processes

The review used real node processes on four shared cores with AVX-512, at `a982e366d`. It found no stale answer, one bug that cost time, and one test that depended on the machine's speed.

## Stale answers

A program of 92 objects was written for the purpose: a source, sixty receivers with tasks, four merged sums, 24 holders of a future from the wiring, and readers of files. Three servers of two processes each ran it.
All 31 reuses of its five bases had the reference's results and receipt.

| what was edited | how |
| --- | --- |
| The graph | A receiver's terms, an insertion and a removal, also with a source that shows the number of receivers in one word of its last request |
| Settings | One that changes the last word of a sparse array, a `BitSet`, a zone, a `Period`, the argument of the wiring's request, and eight holders of its future |
| Resources | One changed, one added empty, and one removed, under computed and constant names |
| JSON | The file, a record's constructor, and a type argument |
| Nested Parquet | A renamed partition folder, two folders' files exchanged, and a struct's member |
| Under faults | A worker or a whole server was killed during a base, and during an edit. Each of the four runs recovered once. |

Requests of 64 KB, which made 150 MB in a run, were tried too. Whether a tape was given up for its budget was not looked at. Edits of input in S3, and a full disk, were not tried.

## What was fixed

**A spot check made its object seem to look at ids.** `idem status` said so of one of sixty equal receivers, whose code never does. The recording kept the object's futures in a hashed set, while the object ran, and a future's hash counts as a look at an id.
So each sampled object ran again after an insertion, with all that it reaches. The recording now keeps them by name. The simulator had never sampled a base, and `SkippingTest` now does.

**`SkippedObjectsTest` failed on a crowded machine.** Its treaty was guessed about only because the objects at stake had taken under a second, by the wall clock. With 24 busy loops on the node's core during the base, they took more, and nothing was skipped.
That is the planner's rule, so the test was wrong. A tenth of the years failed in the same way, probably since most of that second was the JVM's warming up. The test now warms the node first, and gives the base enough tasks that the stake is a small share.
That input passed twice under the same 24 loops. A long pause within one object's turn could still fail it.

## What recording and a second process cost

These are the core-seconds of two new nodes with two cores and 1.5 GiB each, without a warm-up, for one `submit`. Each figure is one run, and all receipts agreed.

| workload | `34a3c6416` | now, one process | now, two | stored for reuse, MB |
| --- | --- | --- | --- | --- |
| `flood` with every 100th policy | 61, 55 | 58, 53 | 64, 72 | 166 to 267 |
| `stencil`, 500 steps | 20 | 18 | 23 | 2 |

So recording is lost in the noise, and the second process costs such short, cold runs 11 to 36%. How much of that is the second JVM's compiler was not measured.
An earlier series ran beside far more work, and only with two processes:

| workload | `34a3c6416` | now | stored for reuse, MB |
| --- | --- | --- | --- |
| `flood`, as above | 62 | 100 | 268 |
| `stencil`, as above | 23 | 29 | 2 |
| `medium` | 75 | 83 | 102 |
| `tree`, below 3 million | 12 | 14 | 0 |
| `tally`, 10 million requests | 24 | 30 | 109 |
| `firehose` | 34 | 39 | 34 |
| `auction` | 46 | 53 | 6 |
| `transpose`, 16 bands of 200 rows | 23 | 26 | 2 |

No run failed for want of heap. None stored enough to reach [a disk's limit](../docs/reuse.md#on-the-disks).

## Two processes, as an operator sees them

Four `idem node` servers with certificates of their own were watched with `status`, `trace`, `logs`, the dashboard's metrics and `/readyz`. They were drained, put back, removed, sent SIGTERM and SIGKILL, and lost a worker.
All did as the manual says, and no worker outlived its server. A local cluster of `505b6631` came up with two processes, kept its results, finished its interrupted run, took a twin, and confirmed a run.

Going back to one process deletes the worker's folder, and with it the tapes. The next edit said that a tape was lost, and was right. The manual now mentions that.

## A second reading of two tests

- **`ReplyPiecesTest` is as strict.** A dense reply of 1,048,317 words packs to 3 + 256 + 1,048,317, which is exactly one piece, as 1,016,798 did before. Its neighbours lie on either side.
- **The edit fuzzer judges as before, and reaches more.** It has long requests, and many more probes. But a third of its models are now plain graphs, whose code and files are never edited, so a run of the same length has a third fewer such edits.
  `EditFuzzerTest` does not assert that any probe ran. The plants were not run again for this review.
