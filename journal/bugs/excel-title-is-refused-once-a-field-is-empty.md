# A title of one cell was refused once a row had only one field

**Found by.** A tester of the fixes for tables.

**How it showed.** `Claims 2027,` was read until one of the first rows had no loss. The release read it.

**Cause.** The first fix for [rows above a header](rows-above-a-header-are-dropped-as-a-title.md) took any such row below as a sign that the title was data.

**Fix.** [The order of the lines](sorted-rows-with-an-empty-field-are-dropped.md) is the sign instead.

**Test.** `CsvTitleTest.alsoAboveRowsWithOneCell`.
