# `oasis` refunded a waiting period under a maximum deductible

**Found by.** A tester of the data formats.

**How it showed.** Of a loss of 20,000, with a waiting period worth 5,000 and a maximum deductible of 1,000 above it, `oasis` paid 19,000. Oasis pays 15,000.

**Cause.** Rules 40 and 41 were taken for rule 1, and so added to the running deductible and to what limits have cut off. Oasis leaves those balances alone in rules 2, 17, 18, 20, 34, 40 and 41.

**Fix.** These rules change only the loss (`Terms.Refund.UNCOUNTED`). Rule 41 also ignores `deductible1`.

**Test.** `FinancialModuleTest.nestedTermsPayWhatOasisPays` puts each under a minimum or a maximum.

**Cost.** Such losses change.
