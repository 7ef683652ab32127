# Machines that were restored whole deleted a held run

**Found by** an independent review, and staged by a tester of the known losses.

**How it showed.** Three machines were backed up, a run was held, and the machines were restored with all their folders. They elected a leader, and the old retention rule deleted the run before the operator's first command.

**Cause.** Only a client's later position, or a recovery, stopped the rule. The nodes can't tell such a start from one after a power cut.

**Fix.** A new leader reads the voters' progress notes before it serves. Each note now says whether its machine has heard from a leader since it booted, which the note's copy in `/dev/shm` shows. Any hold that was confirmed is noted by a majority.
So if at least half of the voters are *warm*, a lost hold is noticed as any restore is. Otherwise the leader first commits `Entry.ColdStart`, and the rule spares every run that exists then.
That ends with `idem retention TIME --confirm`, or with any report that a run is archived, since that client has consulted the witness.

| option | verdict |
| --- | --- |
| Wait until a client with a record has been served. | Not safe. That client's record may be from before the backup, while another client made the hold. Both histories give it the same record and the same ledger. |
| Wait for a generous time. | It only postpones the loss. |
| Suspend all deletions, as after a recovery. | Safe, but a cluster that nobody watches would fill its disks after a power cut. |
| Spare only the runs that exist. | Chosen. No hold on a later run can have been forgotten, so the disks keep at most one more period's runs. |

**Tests.** `ColdStartTest`, whose last two cases show that rolling reboots and restarts of all processes stop nothing. `DeletionsTest` has the archive.

**Cost.** A cluster with a rule and no archive keeps its earlier runs after a power cut, until an operator confirms. So does a lone voter after each reboot. A new leader with a cold voter may wait for a silent voter's note to time out, if the rule is on. The log has a new kind of entry.
