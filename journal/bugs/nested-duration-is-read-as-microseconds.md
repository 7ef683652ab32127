# A duration in a struct or a list was still read as a number

**Found by.** A second tester of the fixes for tables.

**How it showed.** A member of that type gave its count of microseconds, with exit code 0.

**Cause.** `ArrowCounts` looked only at the columns at the top.

**Fix.** It walks the whole schema.

**Test.** `PeersFilesTest.aPeriodOrADurationOfPandasIsNoNumber`.
