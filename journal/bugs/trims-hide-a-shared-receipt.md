# After many equal runs, an older one's manifest lacked its receipt

**Found by.** A tester of the promises, once, in the audit `rolling_upgrade` with seed 8598.

**How it showed.** Nine minutes after the last fault, `results --out` ended with 0 and "the run's receipt was not found" for the eight oldest of twelve runs of one job.
`status` and `results --data` showed those receipts. It looked like a failure that passed after 54 s, but only because the runs were fetched in order of age.

**Cause.** Equal runs store the same outcome, and each records the disks that it wrote to. The trimmer judges the union of those, and drops the oldest copies. `Ledger.trim`
takes that disk off every run's record, and adds none. Replaying the tester's snapshot and log gave these holders of the outcome:

| runs | before the last trim | after it |
| --- | --- | --- |
| 3, 4, 5, 8, 12, 13, 14 | none | none |
| 20 | 0 | none |
| 21 | 0, 1 | 1 |
| 29 | 4, 0, 1, 2 | 4, 1, 2 |
| repair's record, which counts for all | 0 | none |

The blob had its four copies. But a recovery also marks what it did not find by an empty list, so `ClusterClient.fetchUnlessGone` called it gone without asking anybody.
No timeout and no collection had a part in it.

By the code, the same mistake could keep the receipt, the jar or the input's hashes out of an archive, the dashboard or the manifest of `wait`, and skip the comparison of
the input when a `--key` is repeated. Results had lost their holders too, seven of twenty in run 3. They were still fetched, but `Downloads` would have given them up after any other had proved unreachable.

**Fix.** The leader tells clients the holders that any run or repair gives a blob (`BlobTracker.locate`). Those are only hints, and a new leader has none for a moment. So
`fetchUnlessGone` has lost its short cut: a blob without holders is gone only if the leader knows of none and every live disk says that it lacks it. If they don't answer, the command fails.
Both work on ledgers that already have such records.

**Not changed.** `Ledger.trim` could hand the remaining holders to each record. That would change what a stored entry means, and voters that replay from different snapshots would differ.
So `Recomputation` still reads an emptied record as a known loss. By reasoning alone, a recovery might then not start a running run over for a result whose record was emptied and whose copies were later all lost.

**Test.** `SharedBlobsTest` runs one program eleven times in the simulator, and `ReceiptWithoutHoldersTest` asks a real node. Each failed without its half of the fix.
On five node processes, six runs of `hello`, with a restart of all nodes and 38 s between them, took the receipt from the first run's manifest. On the same disks the fixed build gave it back.

**Cost.** For a blob that really is lost, a question to the leader and one to each live disk.
