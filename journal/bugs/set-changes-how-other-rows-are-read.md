# `--set` of one row made another a thousand times smaller

**Found by.** A tester of the clients and data formats.

**How it showed.** With `share;0,5` and `limit;250.000` in `settings.csv`, `--set share=0.5` made the limit 250.

**Cause.** The replaced row was the only evidence of the file's decimal mark.

**Fix.** In a table of keys and values, no row is evidence for another, so `--set` can't change how any other is read. It came with the fix of [the decimal mark](csv-decimal-mark-from-other-columns.md).

**Test.** The cases with `key;value` in `CsvReadingsTest`.

**Cost.** `limit;250.000` is now refused with or without `--set`, and must be written `250000`.
