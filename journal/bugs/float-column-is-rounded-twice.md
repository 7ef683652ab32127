# A float was rounded twice

**Found by.** A tester of what a program computes.

**How it showed.** `7.038531E-26`, which is how Java prints one float, was read as the next.

**Cause.** `RecordTables` cast a double that had already been rounded. Parquet's decimals and large integers went the same way.

**Fix.** `Table.floatNumber` goes back to the exact value if the double lies just between two floats. It is a method of `Table` because only the table knows whether the field is itself a double, whose tie must go to the even float as before.

**Tests.** `TableFieldsTest`, `PeersFilesTest.aFloatIsRoundedOnceFromEachKindOfNumber` and `RecordTablesTest.aFloatComponentIsRoundedOnce`.
