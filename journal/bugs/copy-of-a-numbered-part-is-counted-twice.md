# A copy of a numbered part was counted twice

**Found by.** A second tester of the fixes for tables.

**How it showed.** `claims (2) (1).csv` beside `claims (2).csv`, and `claims (copy 1).csv` beside `claims.csv`, were both read.

**Cause.** [The fix for series](sound-parts-are-refused-by-their-names.md) dropped all the numbers at once, and the second form was not known.

**Fix.** The numbers are dropped one at a time, from the last. Any bracket with the word "copy" counts.

**Test.** `TableFilesTest.refusesWhatWouldLoseOrDoubleRows`.
