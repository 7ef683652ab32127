# `oasis` gave an insured loss of zero if the programme had no rows

**Found by** a tester of the clients and the operator's tools.

**How it showed.** With only the headers in `fm_programme.csv` and `fm_policytc.csv`, the run was done, and the insured loss was 0.

**Cause.** Items that feed no node were sought level by level, and there was no level.

**Fix.** Such input is refused, unless it has no items.

**Test.** `MeanLossesTest.itemsWithoutAnyProgrammeAreRefused`. It replaces a case of `anEmptyTableGivesNoInsuredLoss`, which demanded this bug, against [the manual](../../docs/examples.md).

**Cost.** None.
