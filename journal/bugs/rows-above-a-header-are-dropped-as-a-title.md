# Rows of data above a CSV header were dropped as a title

**Found by.** A tester of a new user's work.

**How it showed.** `sort -u` put the header third of four lines, and `rollup` gave 3 for 123, with exit code 0. Two exports in one file did the same if the first named a column otherwise, and a sorted `settings.csv` lost keys.

**Cause.** `CsvHeaderSearch` took the first row with the required names, and never looked at what it passed over.

**Fix.** `CsvTitle` compares each row above the header with the first 100 below it, by the kinds of their cells: empty, number, date, code or text.

| a row above the header | verdict |
| --- | --- |
| begins with `# ` or a label with a colon, or has a space after each comma where the data has none | a note |
| is as wide as the header, and all its required cells fit their columns, or it has a number or a date in a column of those | refused |
| the same, but it has only one cell, or a blank row comes before the header | refused only if both hold |
| lies under another header that names required columns, with any separator | refused |

The suggested rule, to refuse a row whose required cells are all filled, would have refused a row of long labels above the names, and passed a claim with an empty loss.

**The same kind.** `cat a.csv b.csv` leaves a header among the rows. A column of numbers refused it, but a table of text gained a row, and a second file with its columns in another order was read crosswise. `RepeatedHeader` now refuses such a row.
A table of word pairs can really hold it, so a quoted last field under an unquoted header is data, and `TableWriter` writes that one row so.

**What can't be told.** A word in a column that has only numbers below the header, in a row with no number or date, is taken for a label. So is a row that its writer marked as a note.

**Cost.** A title that is also a possible row is refused: `Year,2027` over `region,loss`, or one line over a single column of text, with no blank line between.
Over 4 million rows of a region, a date and a loss, a row took 39 to 71 ns before and 41 to 59 after, on a busy machine. In a table of text made so that a ninth of its rows resemble the header, it went from 40 to about 100.

**Tests.** `CsvTitleTest`, which also shuffles the lines of 3,000 random tables.
