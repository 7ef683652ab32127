# The dashboard listed unconfirmed results with no mark

**Found by** an independent review, by reading.

**How it showed.** A result that a recovery had found with no proof of a save was listed like any other.

**Cause.** Only `idem results` looked at which are unconfirmed.

**Fix.** The dashboard's list has each result's state. Its figure of saved results leaves them out, and `idem status` says how many there are.

**Test.** `AroundARecoveryTest.theDashboardMarksAResultThatIsUnconfirmed`, which fails without the fix, and `RunReportTest.aCountOfResultsSaysHowManyAreUnconfirmed`.

**Cost.** None.
