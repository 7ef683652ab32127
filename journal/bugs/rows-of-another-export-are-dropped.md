# Rows with another separator or fewer columns were still taken for a title

**Found by.** A tester of the fixes for tables.

**How it showed.** `east;20` above `region,loss` was passed over, with exit code 0. So were the rows of an older export with fewer columns, unless its header had a required name.

**Cause.** `CsvTitle` judged only rows that were divided as the header is, and were as wide.

**Fix.** Notes such as `Year,2027` are narrow rows with a figure too, so each new rule asks for something that notes lack.

| a row above the header | is refused if |
| --- | --- |
| has another separator | its required cells fit their columns, and it has a figure where the table has any |
| is narrower | it begins with a value that the table has too, or with a code of the same form; or its cells come in the table's order, and it begins with a figure or has two |
| has any shape | it and the next two are alike and have a figure, and no blank line sets them apart |
| has a space after each separator, unlike the data | it begins with a value that the table has too, and could otherwise be data |

**What can't be told.** One or two narrow rows such as `east,20`, whose first word is not among the next hundred rows, have just the shape of `Rows,20`. [A later fix](narrow-rows-pass-as-notes.md) refuses most of those.

**A title that was refused.** `Annual losses,` over `policy,loss` and `TX`, `UT`, `WA` is in order, as after `sort`. It is now a title if it has two kinds of characters that its column lacks, of capitals, small letters, digits and spaces.
One kind would lose `New York,` over Texas and Utah. A date no longer fits a column of numbers either, so `Period,2027-01-01,2027-12-31` above a blank line is read as a note.

**A second header** was a row if a name began or ended with `_`, a tab or a no-break space, if it had other capitals beyond ASCII, or if it was all in quotes, as R writes it.
`RepeatedHeader` now takes its hints only from the letters and digits of ASCII. Only a row whose last field alone is quoted counts as data.

**Cost.** Three notes in a row such as `Seed,7` need a colon, `# ` or a blank line. A row of a region, a date and a loss took 35 to 45 ns of the thread's time before, and 34 to 50 after.

**Test.** `CsvTitleTest`.
