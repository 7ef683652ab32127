# Deleting runs

**Problem.** Nothing could be deleted, and everything was built so that nothing could be lost: each disk's index names its blobs for good, and a recovery restores any run that any disk knows.
A deletion must beat all that for one run, and for no other. It must also leave nothing behind that grows with the number of deleted runs.

## What a tombstone names
| option | why not |
| --- | --- |
| The run's identity | It is exact, but takes 36 bytes a run for ever, on every disk and in every request for an index's updates. |
| The same, dropped once every disk has acknowledged it | A backup of any age may come back. |
| Ranges of run numbers | A cluster that was restored from a backup gives numbers again. Deleting its run 7 would destroy the other history's run 7, which a recovery is meant to keep. |
| **Ranges of serials** | Chosen. |

A *serial* is the random draw of the leader that accepted the run, and the number that it gave: a dot, as in a dotted version vector. No two runs of any histories share one, and one leader's are consecutive.
So tombstones cost a range for each leader, as `LeaderHistory` does already, and at most one for each run that remains.

Every record of a run on a disk carries the serial, even the label that travels with a put. A first design put it only in the run's origin. But a short run can be deleted before a disk has
heard anything but its labels, and that disk would then have known a "forgotten" run for good, which halts all collection. Runs of earlier builds have no serial, and are named by identity. They don't grow in number.

## Races
| race | why it is safe |
| --- | --- |
| A recovery reads a `Delete` that was never committed, and the run was held afterwards. | Recoveries believe only the indexes' tombstones, which are written after the commit. The client waits for a majority of those. |
| A put of the same bytes, or `--input-from`, beside a deletion. | A deletion removes no file. It makes orphans, and the leader has each blob held before it names it. Hurrying the orphans, as for a failed upload, would have made such a submission fail, so they wait their half hour. |
| A label arrives after its run's tombstone. | The index does not take it. |
| A label is appended while the index is compacted. | Appends are collected from before the file is read, and written with the rest. |
| Two runs name one blob with different holders, and repair was content with their sum. | The deleted run's holders pass to `Ledger.moved`. |
| A submission is sent again after its run has finished and been deleted. | The ledger knows the last 256 deleted identities. Beyond those it would start a new run, with a new number. |
| A hold beside a deletion. | Both are entries, and the ledger judges a deletion as it applies it. |
| Two histories disagree about a hold. | The later change wins, by the clients' clocks. A counter would let a release in a lost history beat a newer hold. |

## The retention rule's clock
Comparing dates would let one machine whose clock has jumped by years delete everything. So leaders add up the time that they have measured on a monotonic clock, in the ledger, and only while the rule is on.
Every error then keeps a run longer. The price is that setting the rule deletes nothing at first.

## Ten thousand runs
`ComingAndGoingTest` with `-Didem.runs=10000` submits one small program again and again to one real node, and deletes each run. The client is in the same JVM, and the heap is measured after a full collection.

| runs gone | heap, MiB | files | their MiB | index, bytes | median submission, ms |
| --- | --- | --- | --- | --- | --- |
| 20, in another run | 16.3 | 29 | 16.3 | 53 | |
| 1,000 | 23.8 | 33 | 19.0 | 56 | 37 |
| 4,000 | 25.2 | 33 | 19.8 | 56 | 43 |
| 7,000 | 18.7 | 33 | 16.3 | 56 | 50 |
| 10,000 | 19.7 | 33 | 17.0 | 59 | 19 |

Nothing grows after the first thousand. The heap rises and falls with the folder's size, so the excess over a new node is probably Ratis's cached segment, and the four files its snapshots; neither was confirmed.
The times follow the other load on the three cores. These runs share their blobs. That blobs leave the disks is shown in the simulator, where half an hour is cheap.

## Found on the way
A recovery within a second of a queued run's submission gave that run another number, since only a log knew it. A queued run now takes the tombstones' way to the voters' indexes before its client is answered.
