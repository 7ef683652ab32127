# A listing gave two queued runs one place

**Found by** a tester of the promises.

**How it showed.** While the queue's head was cancelled again and again, about one answer of `runs` in 900 had the places 1, 1, 2. No run started out of order.

**Cause.** A listing describes the ledger that it read before it waited for other answers, but took the places from the latest.

**Fix.** `RunQueue.placeOf` takes them from the ledger that is described.

**Test.** `RunQueueTest`.

**Cost.** None.
