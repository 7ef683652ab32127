# A difference of two dates was read as a count of microseconds

**Found by.** A tester of the fixes for tables.

**How it showed.** 30 days was read as 2592000000000, from pandas and from pyarrow alone. A column that was no longer a duration was refused.

**Cause.** The first fix went by the note of pandas, which says `object` for such a column, and may be stale.

**Fix.** `ArrowCounts` reads the note of Arrow, with Arrow's library for its format. That adds 230 KB of jars.

**Test.** `PeersFilesTest.aPeriodOrADurationOfPandasIsNoNumber`.
