# `oasis` paid in full a loss that equals the franchise

**Found by.** A tester of the data formats.

**How it showed.** A loss of 10,000 under a franchise of 10,000 was paid, where Oasis pays nothing.

**Cause.** Oasis's documents leave the boundary open, and `Terms.apply` guessed `loss >= amount`.

**Fix.** Only a loss above the franchise is paid, in rules 3, 39 and 103. The two are compared as floats, as in Oasis, so that a rounding error of the terms below does not decide. The reverse franchise shares the comparison.

**Test.** The first four cases of `FinancialModuleTest.nestedTermsPayWhatOasisPays`.

**Cost.** Such losses change.
