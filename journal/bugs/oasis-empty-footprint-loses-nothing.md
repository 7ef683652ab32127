# `oasis` gave losses of 0 for a footprint with no rows

**Found by.** An independent review.

**How it showed.** An export that failed after its header gave exit code 0 and no loss, where the whole model loses 500.

**Cause.** Every check was of a row, so a table without rows passed them all.

**Fix.** The events, occurrences, footprint, vulnerability, damage bins, coverages and items must each have a row.

**Test.** `MeanLossesTest.aTableWithOnlyItsHeaderIsRefused`, which failed for all seven without the fix. It replaces
`noEventsGiveNoInsuredLoss`, which asked for the wrong behaviour.

**Cost.** None.
