# A number with two readings needs a declared mark, or its own column's

**The problem.** [The last rule](bugs/csv-decimal-mark-from-other-columns.md) still read `250.000` as 250 in a file of one column, and let a column of codes make `"1,250"` over a thousand.
It had to guess, since a user had no way to say what was meant. A code such as `4.10` anywhere in a file also hid its decimal commas, and `"12,5"` did not count as one.

**The rule now.** Between commas a point is a decimal point, unless the file shows a decimal comma. Any other number with two readings needs a declaration, or its own column must fit only one notation.

**Where the declaration goes.**

| option | why not, or why |
| --- | --- |
| A first line in the file, like `sep=;` | The user may not own the file, and other tools would trip on it. |
| A row of `settings.csv` | Programs refuse keys that they don't know, as the bundled ones do. The wiring would also open a file that it did not open before, and a stored run holds only the files that it opened. |
| A new option of the command | Both clients, the manifest, `verify` and the archive would each need it. |
| `--set csv.decimal_mark`, kept in a table that the program does not see | Chosen. All of those already carry `--set` and hash the input's files, and any program takes it. |

The mark travels in a new kind of `InputFile`, around the stored one. A split of an undeclared file is thus the value that it was, and released receipts stand.
A declaration for all files skips `settings.csv`: otherwise `--set rate=1.125` beside a declared comma would be 1125.

**`TableWriter`.** Its file of one column with `1.125` has the bytes of a file with a thousand in it.

| option | why not, or why |
| --- | --- |
| Begin with `sep=,` | pandas and DuckDB take it for the header. |
| Write `1.1250` | It changes a decimal's scale. |
| Write `1.125E0` | Chosen. One such number shows the mark for its column, so only the first is written so, and none if the first is like `0.5`. |

The writer does the same beside a text such as `0,25`, where its files did not read back before.

**Cost.** These are now refused until the mark is declared: a file of one column with only numbers like `1.125`, also one that `TableWriter` wrote before; `"250,000"` between commas, if nothing in its column has a point or a second comma;
and `1.250` beside a column of pairs such as `"1,2"`. Between commas, `1.000` is now 1 as a whole number too.

**Variants.** 184 variants of four small tables, as spreadsheets and people save them, were read in splits. No number was misread. A row of totals was read as one more row, as before, and the manual now says so.

**A decimal comma in another split.** A split asked only the first 1,000 rows and its own, so `250.000` was 250 there while the whole file was refused. The pass that cuts the splits already parses each row with quotes, and only those can
have such a comma. It now looks at them, and tells every split. Only the splits of a file that shows its first decimal comma so late have changed as values, so only runs on such files get other receipts.

**What remains.** A column that mixes a code such as `4.10` with `250.000` has the bytes of a column of decimals.

**Test.** `CsvReadingsTest` has the readings, whole and in splits, and the writer's. `AmbiguousCsvTest` declares marks for `rollup`, and verifies the run.
