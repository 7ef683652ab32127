# A recovery took a bare mount point for the archive

**Found by.** A tester of the fixes for restores.

**How it showed.** The recovering machine named the archive's share by another path, which was not mounted. The recovery wrote there, left a hold out, and gave no warning. The release warned.

**Cause.** [The fix for a replaced archive](restore-from-before-a-change-of-archive-loses-holds.md) took any other place that the folder names for a later archive.

**Fix.** That place counts only if it has a label of this cluster. Otherwise the recovery warns that the holds were not read, and does not acknowledge itself there.

**Test.** `SafeRecoveryTest.itTakesNoBareMountPointForSuchAnArchive`.
