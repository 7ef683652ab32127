# Smaller finds in tables and commands

**Found by.** A tester of the clients and tables, who saw each once.

| how it showed | cause, and fix | test |
| --- | --- | --- |
| The table `claims` also read a folder `Claims/`, which 0.3.0 did not. | Capitals had ceased to count. A folder that is spelled as asked now hides the others, as a file does. | `TableFilesTest.listsEveryPartAndNothingElse` |
| `claims/**/*.csv` read one level. | Two stars are two stars. The name is now refused if it leaves out files at another depth. | `TableFilesTest.refusesWhatWouldLoseOrDoubleRows` |
| An export of one column above one of two lost its rows. | A lone cell passed for a title. It is refused below a column's name. | `CsvTitleTest.refusesARowThatCouldBeData` |
| Excel's `Generated,2027-01-08,` was refused above a column of dates. | A label counted only in a narrow row. It now counts in a padded one, unless the table's first column has such words. | `CsvTitleTest.alsoIfTheirLabelsAreWrittenLikeTheTablesValues` |
| Polars's `Int128` 65 read as the text "A" and 15 zeros. | It is stored as bare bytes, and only Arrow's note has its type. The column is refused by that. | `PeersFilesTest.aWideIntegerOfPolarsIsNoText` |
| A 503 at the first listing of `--out s3://` gave exit code 2. | `Setup` took every failure for the user's. One that may pass now gives 1. | `SetupTest` |
| `idem sign` replaced another key's signature. | It looked only at the size. It now replaces other bytes only if they are older than the manifest. | `UsersFilesTest` |

**No bug of the reader's.** A period that has gone through Polars's `from_pandas`, or was saved with `store_schema=False`, reads as 57. We wrote both files. Each has a plain `int64` and no note of a period, so the writer has made it a number.

**Cost.** Signing one manifest with a second key now needs the first signature moved away.
