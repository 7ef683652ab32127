# After `sort` by a later column, the rows above the header were dropped

**Found by.** A tester of tables, in 28 of 1,300 random files.

**How it showed.** `sort -t, -k3,3n` put `P002,north,` above `policy,region,loss`, and it was passed over as a title, with exit code 0.

**Cause.** `CsvTitle` passed a row unless something showed it to be data, and took an empty cell for a sign of a title if its column had none below. But sorting moves all of those up.
This was the fourth find of that kind, and each fix had added a sign of data.

**Fix.** The rule is inverted: a row is refused unless something shows that it is none, and an empty cell shows nothing. [The manual](../../docs/tables.md#titles-and-notes) has the signs.
`CsvSample` now holds what is known of the columns, and `CsvTitle` only the rules.

**What it cost.** Thirty titles, as people write them, were tried above eight tables before and after. The rule now reads more of them, since `Year,2027` above a blank row is a note in a table of two columns too.
It newly refuses a lone cell that is written just as its column is, such as `claims,` over `north`, `Q3,,` over `P001`, or `2027,,` over numeric ids. The time to read a row is unchanged, since only rows above a header are judged.

**What stays open,** under `damaged-input-can-look-whole`: a row whose only cell is a capitalized word that no row below has, if the file is not in order or has under four rows below its header. `East,,` there has the bytes of `Claims,,`.

**Test.** `CsvTitleTest.soIsOneWithEmptyCellsThatIsSortedByAnyColumn`, with 3,000 seeds, and the last seven cases of `refusesARowThatCouldBeData`.
