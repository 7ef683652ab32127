# Programs for 0.1.0 may read a CSV file otherwise since 0.2.0

**Found by.** A review of the changelog. Nothing was changed for it, and what follows is reasoning.

**How it shows.** `Csv` passes over rows of only separators, and drops the spaces after separators if the header has them too. A program that asks `columns().contains("x")` passes over an optional column `X`.

**Why it stays.** The two releases document different results for the same program and the same file, and a jar does not say for which it was written. Going back would change the results of programs that follow the manual of 0.2.0,
whose changelog gives the steps for those of 0.1.0.

| option | why not |
| --- | --- |
| Give empty rows and leading spaces again. | A spreadsheet's empty last rows would be refused or counted, against the manual of 0.2.0. |
| Let the list from `columns` ignore capitals in `contains`. | It is documented as the file's own spelling. The list would break the contract of `List`, and a loop, a stream or a copy would still miss the column. |
| Refuse a header in other capitals once a program calls `columns`. | Sound programs call it to copy the columns that they don't know. |

**Test.** `CsvAsSavedTest` holds the behaviour of 0.2.0.
