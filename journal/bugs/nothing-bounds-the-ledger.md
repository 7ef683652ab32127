# Nothing bounded the ledger

**Found by** an independent review, by reading.

**How it would show.** Runs are kept for good by default, and each takes kilobytes of every voter's heap. Once a leader's heap is full, so is each successor's, and deleting runs needs a leader.

**Fix.** `LedgerLimit` refuses a new run once the kept ones take about a third of the leader's heap, and says how to make room. A repeated submission and the twin of an accepted run still pass, and so does every other request.

**Test.** `LedgerLimitTest`.

**Cost.** A cluster that already keeps more than that takes no run until some are deleted, or its voters have larger heaps. The leader goes by its own heap, so voters should have equal ones.
