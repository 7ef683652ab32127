# After an election, the rule deleted a run of which a disk knew more

**Found by** a tester of the store.

**How it showed.** A recovery missed some of a run's results. A disk that had them returned, and stopped before the next recovery. After the leader's restart, the retention rule deleted the run.

**Cause.** What each disk knows beyond the ledger was only in one leader's memory. The roster said that the disk was ahead, and the rule did not read that.

**Fix.** While the roster has a server's disk in doubt, and this leader has not heard from it, the rule spares every run that has not finished, and `delete` refuses those. It now also refuses a run of which a disk has told of more.
If a live disk that is ahead has yet to report, no garbage or surplus is dropped and no drain ends, as after its report.

**A disk whose address another had taken** was not waited for, though it may only have failed to mount. The rule now spares the runs whose end is unknown while the roster has such a disk as ahead. Nobody can remove it, so `delete` still takes them.
`AbsentDiskTest.anEmptyDiskAtItsAddressDoesNotLetTheRuleTakeARunWhoseEndIsUnknown` fails without that.

**What is no bug,** by reasoning. A run that this history has itself failed or cancelled is not spared for a replaced disk, or one wiped disk would end the rule for all such runs. It goes after the time that the operator set.
While the disk is down, a new leader lists a run as it has it, but warns about the disk, and `results --out` exits with 1 for any run that stopped without finishing.

**Test.** `AbsentDiskTest` fails without the fix. The wait for a live disk's report has no test of its own.

**Cost.** Failed and cancelled runs stay until that node is started or removed. No format or protocol changes.
