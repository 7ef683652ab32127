# A pattern passed over a packed part whose name differed by a word

**Found by.** A tester of [the last fix](pattern-passes-over-an-unfinished-part.md).

**How it showed.** `claims-*.csv` read `claims-jan.csv` and left out `claims-feb.zip`, with exit code 0.

**Cause.** A file without the format's ending counted only if it differed from a part in its numbers.

**Fix.** If the pattern has text of its own, and its stars stand for words, any name that it would match counts, provided that the file is packed, a draft, or has no ending.
`feb.zip` beside `jan.csv` still passes for `*.csv`, since `photos.zip` must. That is a table that lacks a whole part, under `damaged-input-can-look-whole`.

**The tester's other cases.** Rows in another order of columns, or with one more above a blank row, are now refused above a header.
`Q4-2026,,`, a year above a blank row and `Total,12345.6` there are read as titles again, and so are the pieces of `split -a3`, and `3.out` beside `1.csv`.
Of the tester's 414 titles above tables, 6 are now refused, all of them notes of two cells above two columns of text.
`a_old.csv` beside `a.csv` is still read, as it may well hold older rows.

**Test.** New cases of `TableFilesTest` and `CsvTitleTest`.

**Cost.** `claims-photos.zip` stops `claims-*.csv` if the parts are named by words.
