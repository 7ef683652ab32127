# A row of data was taken for a CSV file's header

**Found by.** A tester of [the fix of the decimal mark](csv-decimal-mark-from-other-columns.md), which caused it. No release had it.

**How it showed.** The column `flood`, with the values `river`, `coastal` and `Flood; other`, was read as having no rows. pandas' `,kind,loss` was refused if a row had the kind `loss`.

**Cause.** To pass over a title that has a column's name, the search preferred any later row with that name and more cells.

**Fix.** Only the very next row is considered, and only if it has no number and rows below fit it. It displaces a first row of one cell that the rows don't fit. If they fit both, the file is refused.

**Test.** `CsvReadingsTest.aRowOfDataNeverDisplacesTheHeader`, and its cases with a column that has no name.

**Cost.** None.
