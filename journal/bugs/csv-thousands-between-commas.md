# A point for thousands between commas is read as a decimal point

**Found by.** An independent review of the documents. It had left the known issues when [the rule for points](../declared-decimal-marks.md) was made.

**How it shows.** `zone,value` over `north,250.000` gives 250, with exit code 0.

**Why no fix is possible.** `printf("%.3f")` writes the same bytes for 250, and that file is far commoner. A reader that sees only the file must misread one, or refuse both. Refusing every column whose numbers all have three places would
refuse rates, weights and coordinates that are read today.

The same holds for `csv-column-mixes-two-notations`. A narrower rule was weighed there: no formatter writes both `4.10` and `250.000`, so such a column could show no mark. But amounts in currencies with two and three places look just so,
and `4.1` beside `250.125` would still be misread. This is reasoning, and no such rule was built.

**Open** under both names. `AmbiguousCsvTest` is expected to fail.
