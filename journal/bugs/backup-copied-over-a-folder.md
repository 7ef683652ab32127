# A backup that was copied over a newer data folder confused its node

**Found by** staging a suspicion of an independent review: one to three founders were overwritten with their backups, without being emptied first, after a snapshot, an election, a growth or a recovery.

**How it showed.** No node gave a wrong answer, and nothing that was in the backup was lost. But the newer files that had stayed did harm in three ways.

| what had stayed | what happened | fix |
| --- | --- | --- |
| A snapshot, beyond the end of the old log | The seat opened, with a ledger that its log did not lead to. It voted and was elected, but could log nothing. | Such a seat counts as lost. |
| A closed segment, beside the old open one of the same start | The seat counted as lost, which is right. But a recovery read only one of the two, and if that was the old one, none of the later segments. | `SeatArchive` reads both, the closed one first. |
| `era`, beside the old `identity` | The node was turned away for good, as one from before the cluster was founded again. Every recovery was then cut short by it. | A later era is founded only once, so its leader has such a node set its seats aside and join. |

An old index loses nothing that the backup had, as in any restore. An old mark only fails to contradict others. An old seat that comes back beside a newer one is closed like any other, and if it is of an earlier era and leads, it serves nobody.

**Test.** `OverwrittenFolderTest` has a case for each row, and each fails without its fix. The second depends for that on the order in which a folder is listed.

**Cost.** A seat whose power was cut between taking in a snapshot and dropping its old log counts as lost too. It could not have logged anything either.
