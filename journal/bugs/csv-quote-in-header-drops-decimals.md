# With a quote in a column's name, 1,5 was read as 1

**Found by.** A tester of [the fix of the decimal mark](csv-decimal-mark-from-other-columns.md). The bug was in 0.2.0 too.

**How it showed.** Under `Loss, EUR;"Pipe 12"""`, the losses `1,5` and `2,5` were summed to 3.

**Cause.** The comma gave the one name that the program asked for. The semicolon was not counted as a second reading, since a quote in any name was taken to show that it had cut through a quoted field.

**Fix.** Only a quote in a field that is not itself in quotes shows that. The file is now refused.

**Test.** `CsvReadingsTest.aQuoteWithinAQuotedNameDoesNotHideASeparator`.

**Cost.** None.
