# Suspicions about saved data that have no entry of their own

An independent review listed what it had seen once, or suspected by reading. These were judged by reading the code. Those that turned out to break a promise link to their entries.

| suspicion | verdict |
| --- | --- |
| A seat of a revived group stays a voter, with applied entries that the true log lacks. | Its mark is then not in the true ledger, so [the group halts](bugs/old-disk-revives-an-old-group.md) or sets the seat aside. A seat that had no time to be given a mark is not covered by this argument, and [did stay](bugs/revived-seat-without-a-mark.md). |
| A seat whose only snapshot is damaged opens as an empty log. | `LedgerMachine` now fails unless it has loaded a snapshot that is there, so the seat counts as lost. The sweep damages every snapshot. |
| A kill left a seat with a snapshot, but no record of the voters. | It counts as lost, which is the safe side, and is replaced. |
| An error in reading both copies of a small file is taken for its absence. | `identity` and `era` stop the node. A seat with a snapshot but no `voters` counts as lost. A disk without its `mark` only can't contradict others. The sweep fails each of these reads, though one at a time. |
| After a recovery with one survivor, results are saved on one disk. | That is the rule for a cluster of one, and the report gives the number of voters. Repair makes the other copies as nodes join. |
| A submission that is sent again across a recovery names holders by old numbers. | `Custody` counts only disks that say that they have the blob, so it is not accepted on the strength of a wrong number. |
| Repair is quadratic in the number of results. | True, and [open](bugs/repair-slows-with-the-results.md). It costs time. |
| `submitted` is not synced. | True, and [fixed](bugs/submitted-file-is-not-synced.md) since. |
| A successor at a removed node's address loses its seat at a mere drain. | True within one term. No seat goes without a majority that serves, and no data is touched. |
| On a file system that ignores case, two results become one file. | A result is written over nothing, so the second fails with an error. |
| `results --data` printed a stack trace when a segment was deleted under it. | `SeatArchive` now catches that, and the command warns that it could not read all. |
| `Shelter.rivalry` may lose a result, or give a wrong one. | It only decides whether a run that has filled a node is dealt out again, waits or fails. The host has stopped all its shards by then, a deal restores them as any recovery does, and a run that fails keeps what it saved. |
