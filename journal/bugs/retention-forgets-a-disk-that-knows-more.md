# After an election, the rule deleted a run of which a disk knew more

**Found by** a tester of the store.

**How it showed.** A recovery missed some of a run's results. A disk that had them returned, and stopped before the next recovery. After the leader's restart, the retention rule deleted the run.

**Cause.** What each disk knows beyond the ledger was only in one leader's memory. The roster said that the disk was ahead, and the rule did not read that.

**Fix.** While the roster has a server's disk in doubt, and this leader has not heard from it, the rule spares every run that has not finished, and `delete` refuses those. It now also refuses a run of which a disk has told of more.
If a live disk that is ahead has yet to report, no garbage or surplus is dropped and no drain ends, as after its report.

**What stays, by reasoning.** A disk whose address another has taken is not waited for, since nobody could remove it. While the disk is down, a new leader lists such a run as it has it, with a warning about the disk.

**Test.** `AbsentDiskTest` fails without the fix. The wait for a live disk's report has no test of its own.

**Cost.** Failed and cancelled runs stay until that node is started or removed. No format or protocol changes.
