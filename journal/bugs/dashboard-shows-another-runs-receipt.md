# A dashboard that stayed open showed one run with another run's receipt

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** After a restore, another run became number 1, and was shown with the first one's receipt.

**Cause.** The dashboard kept receipts and charts by number.

**Fix.** Receipts are kept by identity, and a chart is dropped when its number comes to mean another run.

**Test.** `RunsInTroubleTest.aDashboardThatStaysOpenThroughARestoreShowsEachRunsOwnReceipt`.

**Cost.** None.
