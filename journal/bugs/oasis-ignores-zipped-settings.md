# `oasis` passed over `settings.csv.gz`

**Found by.** An independent review.

**How it showed.** Zipping the whole input took the mean yearly loss from 10,000 to 1,000.

**Cause.** `Sizes` looked only for `settings.csv` before it called `Csv.open`.

**Fix.** It looks for both names, for every example. No other example has an optional table.

**Test.** `MeanLossesTest.zippingEveryTableChangesNothing`.

**Cost.** None.
