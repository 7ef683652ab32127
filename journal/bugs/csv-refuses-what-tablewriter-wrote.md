# A file of one column that `TableWriter` wrote was refused

**Found by.** A review and a tester of [the fix of the decimal mark](csv-decimal-mark-from-other-columns.md), which caused it. No release had it.

**How it showed.** A column of `1.125` and `2.375` could not be read back.

**Cause.** A file of one column no longer counted as separated by commas, so its points could have been thousands.

**Fix.** It counts so again, as in 0.2.0, unless `sep=` names another separator.

**Test.** That file in `CsvReadingsTest.readsWhatHasOneReading`.

**Cost.** As in 0.2.0, `250.000` in such a file is 250. `TableWriter` writes those very bytes for 250, so nothing can tell the two apart.
