# A code in another column made 250.000 a thousand times too small

**Found by.** An independent review. Testers of the data formats and of the clients suspected the related cases by reading.

**How it showed.** In a file with semicolons and a zone called `4.10`, the values `250.000` and `120.000` were summed to 370, with exit code 0.

**Cause.** `Csv` chose between two readings on evidence that proves nothing. The same mistake was in several places:

| guess | what went wrong | now |
| --- | --- | --- |
| Any column shows the decimal mark. | A code, a day, a list or an address chose it. | A column of nothing but numbers must show it too: the column itself, unless commas separate the fields. |
| One setting shows another's mark. | `version;4.10` did the same, and `--set x=1.125` became 1125 beside `1,5`. | The rows of a table of keys and values show nothing. |
| Thousands may come before an exponent. | `1.234E+05` could be 1234E+05. | They may not. |
| The comma is tried on 100 rows before the semicolon, and `sep=` is ignored. | A note such as `a,value,b` became the header, and the rows above it were lost. | The first line wins, and `sep=` is obeyed. |
| One name proves the header and the separator. | The title `Value,,` was the header. Under `Value, EUR;Zone`, `1,5` was 1. | Both are refused. |
| `--set` finds the separator with a pattern of its own. | A title turned semicolons into commas, and so `250.000` into 250. | It asks `Csv`. |
| `--set` matches a key exactly. | ` seed` or `Seed` added a second row. With ` seed`, each merge added one more, so an archived run could not be verified. | Spaces around a key don't count, and another spelling is refused. |

Evidence from the other columns that a program reads as numbers was considered and left out: it would depend on the order of reading, and so differ between a file and its splits.

The first fix gave each split a mark for each column. A split's components are in its receiver's history, so that would have changed released receipts. A split now reads the file's first rows itself.
It also refused a file of one column such as `1.125`, `2.375`. That is what `TableWriter` writes, so such a file still counts as separated by commas.

**Test.** `CsvReadingsTest` reads each case whole and in splits. `SettingsOverlayTest` has the cases of `--set`.

Both builds also read 60,000 generated sound files of one to six rows, in English and German styles, with many thousands separators and columns of three decimals.
0.2.0 misread 725 of them, and this build none. It reads 1,350 that were refused, and refuses 3,842 that were read rightly: 3,838 for a number with two readings, of which 104 have commas as separators, and 4 for two possible headers.

**Cost.** Some files that were read rightly by luck are now refused: those without commas as separators in which a column has only numbers such as `12.345`, and any whose only evidence was in a column with text.
A run of 0.2.0 that read such a file, or whose `--set` added a second row for a key, is verified only by 0.2.0. `Csv.separator` is new. No format changes. A split whose fields commas don't separate reads the file's first 1,000 rows once for each column of decimals. That takes about 2 ms, going by `CsvSplitsTest`, whose 20,000 splits of one row took it from 4 to 39 s on a busy machine.

**What remains.** A column that holds only things shaped like numbers is taken for numbers. If it mixes a code such as `4.10` with `250.000`, and the table's columns are not `key` and `value`,
its bytes are those of an honest column of decimals. So are those of a file of one column with only `250.000` and `120.000`, and no `sep=;`.

**A second look** found two cases between commas in which the file does hold evidence. Both are now refused, and `CsvReadingsTest` has them.

- `250.000` was read as 250 even beside a column of numbers such as `"0,25"`. A field such as `"1,2"` is as likely a list, so it alone refuses nothing.
- A column of days such as `04.10` showed the point for `"1,250"`. No spreadsheet writes a number with that zero.

A sound file is refused only if its one sign of a decimal point is a column padded with zeros, or if it has none and a column of pairs such as `"0,12"`. A file with a number of three decimals now has its first 1,000 rows read twice.
`4.10,"1,250"` stays open: it is also a price beside a count, as any English spreadsheet saves them.
