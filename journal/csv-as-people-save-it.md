# CSV as people save it

**Problem.** An independent review saved the examples' inputs in the ways that people and spreadsheets do, and 156 of those files were refused.
Nothing was misread, but a blank last line gave "expected 2 fields, found 1". A gzip file that unpacked to over 2 GiB was reported as a lack of heap.

**The rule.** A form is read only if it has one reading, and a program that worked keeps its result.

| question | options | choice |
| --- | --- | --- |
| Where is the header? | Guess from the rows' widths, or look for the names that the program asks for. | By the names. Guessing takes everything above a short row for a title. A program that names no columns gets the first row. |
| Which separator? | Count them in a sample, or take the one that gives the names. | The one that gives the names, trying the comma first. |
| Is `1.234` a thousand? | A setting; the separator; the other numbers. | The other numbers in the first 1,000 rows. A semicolon alone proves nothing, since many tools write semicolons and points. Where commas separate the fields, a point stays a decimal point, as it was. |
| Does `text` drop spaces? | Always, never, or as the header does. | As the header does. The released page says "as written", so `trimmed` is new, and the examples read their keys with it. |
| An empty field after the last column? | Pass over it, or refuse. | Refuse, unless the header has one too: `1,234,` under `amount,note` would be read as 1. |

**What changes for a program that worked.** A row of only separators, or a blank line in a table of one column, used to be a row of empty texts. Now it is
no row. Nothing can tell that from a spreadsheet's empty last rows, which are far commoner. Bad UTF-8 is now refused when the cursor gets to
its row, since a file is no longer read twice.

**A trap.** `columns().contains("x")` asks for the exact spelling. A header in capitals used to be refused for its other columns, and now such a program would
pass over its optional column. `has` matches as the accessors do, and the changelog names the step.

**Result.** Of 484 variants of the 16 files of `catloss` and `oasis` that should keep their result, none gave another. 94 were refused. 43 of those were `oasis`'s
own doing: it named no columns to `open`, and took a name in capitals for an unknown table. The other 51 name their line and value: a code fence (16), a row of units (11) or
totals (7), full-width characters (11), a misspelt key (2), and a thousand that could be one (4).

**Gzip** is unpacked into pieces of 256 KiB, so only the heap limits it. Unpacking as the cursor moves would need the inflater's state in checkpoints, and
zlib keeps that outside the heap. It would also find damage only after the rows had been used.

**Tests.** `CsvAsSavedTest`, `CsvSplitsTest`, `CsvTest`.
