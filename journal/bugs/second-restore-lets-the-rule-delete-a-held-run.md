# After a second restore with no reboot between, the rule deleted a held run

**Found by** a tester of [the fix for the first restore](restored-rule-deletes-a-held-run.md).

**How it showed.** Too old a backup was restored and started, and then the latest one, on the same machines. A hold from after both was forgotten, and the retention rule deleted its run.

**Cause.** Any note in the machine's memory made a voter warm, even one that the restored folders had never been with.

**Fix.** A voter is warm only if that note has kept up with its folders. It must not be behind the note on the disk, nor of an earlier term than the data folder's watermark, nor of another history.
A machine that has kept its own folders meets all three, since the copy in memory is written first.

**Test.** `ColdStartTest.soDoesOneOnMachinesThatHaveJustRunAnOlderBackup`.

**Limit.** Copies of the folders may be run on other machines, and the stopped originals started again with no reboot. Nothing on the originals has changed then, so they can't know of a hold that the copies took.
