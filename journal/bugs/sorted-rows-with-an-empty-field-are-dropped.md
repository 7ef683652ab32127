# After `sort`, rows with an empty field were still taken for a title

**Found by.** A tester of the fixes for tables.

**How it showed.** `,500` and `,70` went above the header, and the total was 3 for 573.

**Cause.** `CsvTitle` let an empty cell fit only if its column had one below the header, but sorting moves just those rows to the top.

**Fix.** A lone figure that is not in the first cell is data. So is any row that fits but for its empty cells, if it, the header and the rows below are in order by their first cells, either way. Capitals are left out of that order, since a capitalized title comes before any small header byte by byte. One cell of text above an unsorted table is still a title, unless a row below begins with it.

**Test.** `CsvTitleTest.refusesARowThatCouldBeData`.
