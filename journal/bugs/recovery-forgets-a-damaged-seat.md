# A recovery's report left out a seat that it could not read

**Found by** a tester of the operator's tools, by reading.

**How it showed.** A recovery that made a new group said nothing of a damaged snapshot or log, though `--dry-run` did.

**Cause.** The report came from a second reading of the disks, by which time the seats had been set aside.

**Fix.** It also lists what the first reading could not read.

**Test.** `LostGroupTest.theReportNamesADamagedSeatThoughThatHasBeenSetAside`.

**Cost.** None.
