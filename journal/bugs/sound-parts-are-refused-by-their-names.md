# Sound parts were refused as copies, or as packed

**Found by.** A tester of the fixes for tables.

**How it showed.** `claims (2026).csv` beside `claims (2027).csv`, the partitions `Storm (1)` and `Storm (2)`, and a Parquet file called `a.parquet.snappy`. The release read them.

**Cause.** The first fix for patterns took any number in brackets for the mark of a copy, and went by endings alone.

**Fix.** Such a number marks a copy only if it has at most three digits, and the name without it is a part too. A file with the marks of Parquet is not packed.

**Test.** `TableFilesTest.listsEveryPartAndNothingElse` and `aParquetFileMayBeNamedAfterItsCodec`.
