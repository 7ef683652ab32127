# Two reports of `idem archive` could let the retention rule delete what it should keep

**Found by** a tester's reading. Neither was seen in a cluster.

**Causes.** Any report ended the doubt about holds that a start from cold leaves, even if the archive had been set afterwards and so knew no earlier hold.
And a run that was disputed while the command was under way was reported as whole, though the archive lacked the dispute.

**Fix.** The ledger notes that the archive is newer than the doubt, which then lasts until an operator confirms the holds. A run whose error has changed since it was archived is reported as not whole.

**Test.** `DeletionsTest.anArchiveThatWasSetAfterAColdStartDoesNotEndItsDoubt` and `ClusterStatusTest`.

**Cost.** One field in format 15. A dispute can still come between the command's last status and its report.
