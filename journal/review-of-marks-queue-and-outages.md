# An independent review of shared marks, the queue and outages

It used three real nodes with one core each, on four cores of a machine whose load was over 110. So it says nothing about speed. No result was wrong or lost.

| what it tried | what happened |
| --- | --- |
| A program with 250 to 450 merges and 6 to 25 senders, which mix marks, requests, arrays, awaited calls and closes. Keys were equal, negative, and at both ends of `int` and `long`. | Six runs with `SIGTERM`, pauses and drains, or with no fault, had the reference's bytes and receipt. One of them also went through four kills, two stops of all nodes and two drains. Twelve simulated schedules kept every promise. |
| Three runs were suspended after their trials. One was cancelled and deleted. Then each disk was emptied in turn, the leader's first. | `status` said why they waited. The other two went on, and had the reference's bytes and receipts. |
| An urgent run needed the memory of a running one. The leader was killed, or all nodes were. | The other run ended rightly, but had been stopped for lack of memory and not suspended. See below. |
| Of three voters, one came back stale and one from a backup. | They waited for the third. With `recover --destroyed`, the report named the run that only the third knew, and a second recovery brought it back with its key. |
| One voter was dead, a second died, and the first returned. | The cluster served. |
| `recover --destroyed` under a running run, with one voter named and with two. | The run ended with the reference's bytes and receipt, and the old disks joined again. |
| 52 threads shared a Python client. | Waits, timeouts and cancels were right, except into a shared folder. See below. |

## What it fixed
- **A trial ignored what its run was known to need.** Only the heaps' present load counted, unless the run was short. So an urgent run of a known, large program started on trial, and filled a heap before anything was suspended. Our first guess was that arrays of zeros made the estimate too small, but random contents did the same. With the fix, that trial on real nodes had one suspension and no stop.
- **All eight waits that shared their run's folder failed,** each on a file that another had just written. A plain file with the same name and hash now counts as written, and all eight succeed.
- **A refused command dropped its process's lock on a draft,** since closing any descriptor of a file does that. Another process could then have truncated the draft under its writer. This was found by reading, and `DraftLockTest` shows it.

## What is left
- Three messages mislead. `results --out` says "give each run a folder of its own" if a wait for the same run has fetched further. A folder that is ahead of a restored run is said to hold what "is not a result of this run". While a node is still starting, one error says both that it is up and that it should be started.
- It did not try workers, an archive, more than three nodes, or the reuse of a forgotten run's key.
