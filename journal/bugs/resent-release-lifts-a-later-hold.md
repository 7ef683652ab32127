# A release that is sent again lifts a later hold

**Found by** a tester of the holds. Version 0.2.0 has it too.

**How it showed.** The leader died between committing a release and answering. Another operator held the run, the first client's retry lifted that hold too, and the run could be deleted.

**Cause.** The request named no hold, so each try lifted all that stood.

**Fix.** The client reads the run's holds once, and every try names them. The ledger lifts only those, and any of version 0.2.0. A hold that is sent again likewise replaces no later one.

**What stays, by reasoning.** A hold that is sent again after another's release holds the run again, which only keeps it. The tester read that a repeated `retention` or `cluster set` may undo a later one. That was neither reproduced nor changed here.

**Test.** `DeletedRunsTest.aHoldOrAReleaseThatIsSentAgainLiftsNoLaterHold` failed before.

**Cost.** A field in the request and in the entry, and one more status for each hold or release.
