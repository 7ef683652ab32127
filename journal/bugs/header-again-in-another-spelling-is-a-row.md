# A second header in another spelling was read as a row

**Found by.** A tester of the fixes for tables.

**How it showed.** After `cat` of files headed `Policy Id,Region` and `region,policy_id`, the second was read crosswise, with exit code 0.

**Cause.** `RepeatedHeader` folded only capitals, while columns are found by `Spellings`.

**Fix.** It uses `Spellings` too. A name's length can no longer rule a row out, so the sum of the row's letters does.

**Test.** `CsvTitleTest.refusesTheHeaderOfASecondFile`.
