# `sep=;` was passed over, so 250.000 was read as 250

**Found by.** A tester of the clients and data formats.

**How it showed.** A file of one column, which began with `sep=;` and held `250.000` and `120.000`, was summed to 370.

**Cause.** The search for the header skipped that line, and took the first separator that gave the columns. With one column that is the comma, beside which a point is always a decimal point.

**Fix.** `CsvHeaderSearch` tries only the separator that the line names, and refuses one that it does not know. It came with the fix of [the decimal mark](csv-decimal-mark-from-other-columns.md).

**Test.** The cases with `sep=` in `CsvReadingsTest`.

**Cost.** A file whose `sep=` names another separator than it uses is now refused.
