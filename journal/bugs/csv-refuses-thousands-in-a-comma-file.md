# A file with commas and `"250,000"` was refused

**Found by.** A tester of [the fix of the decimal mark](csv-decimal-mark-from-other-columns.md), which caused it. No release had it.

**How it showed.** `"250,000"` beside a column of `0.25` and `0.5` was refused, where 0.2.0 read it.

**Cause.** Each column had to show its own mark, although a decimal comma is never accepted where commas separate the fields.

**Fix.** There, any column of nothing but numbers shows the point for all.

**Test.** That file in `CsvReadingsTest.readsWhatHasOneReading`.

**Cost.** As in 0.2.0, a column of nothing but codes such as `4.10` counts too, so beside it a quoted decimal comma with three places is read as thousands.
