# One or two narrow rows above a header still passed as notes

**Found by.** A review of [the earlier fix](rows-of-another-export-are-dropped.md), whose page admitted it.

**How it showed.** `east,20` above `region,date,loss` was passed over, and the total lacked 20, with exit code 0.

**Cause.** `CsvTitle` took a narrow row for a note unless something showed it to be data, and such a row has the shape of `Rows,20`.

**Fix.** The burden is now the other way. A narrow row is refused if it has a figure of a kind that the program reads, or if the program reads no figures, unless something shows it to be a note.

| the row | is a note if |
| --- | --- |
| any | it begins with a common label, such as `Rows`, `Year` or `Exported`, or with a column's name |
| is right above the header | it has fewer cells than the program has columns, and no column is written like its first cell |
| is above a blank line, or has another separator | its first cell is a capitalized word, or no column is written like it |

[A later fix](rows-sorted-by-a-later-column-are-dropped.md) did the same for all rows.

**Options.** Refusing every narrow row with a figure needs no list of labels, but refuses `Year,2027`, which people do save and the release read.
Judging only by capitals passes `East,20` over `North`. The list can only spare a refusal, and a label that it lacks costs a colon.

**What stays open,** under `damaged-input-can-look-whole`. `East,20` above a blank line has the bytes of `Deductible,500` there, which is how most notes are written.
So has a row whose first cell is one of those labels, or one that is both too short for the program and written unlike the table. `DamagedInputTest` has the first.

**Cost.** `Deductible,500` right above a header now needs a colon, `# ` or a blank line. Only rows above a header are judged, so reading takes as long as before.

**Test.** `CsvTitleTest.refusesARowThatCouldBeData`, twelve of whose cases failed without the fix, and `alsoIfTheirLabelsAreWrittenLikeTheTablesValues`.
