# Repair takes a time that grows with the square of the number of results

**This bug is open.** Nothing is lost by it, but results stay short of their third copy for longer than the 90 s that are promised.

**Found by** an independent review, by reading.

**How it shows.** On a busy machine, a ledger took 2.6 s to record 10,000 new copies, 6.2 s for 20,000 and 24 s for 40,000. At that rate 90 s are not enough for about 80,000, even before any byte is copied. No cluster was tried at that size.

**Cause.** A ledger never changes, so each `Entry.Move` copies the whole map of the blobs that repair has moved.

**A way to fix it.** Share the map between versions, or record many copies in one entry. Neither has been tried. Either would only raise the number at which 90 s are too few.

**Test.** `LedgerTest.aCopyCostsLittleToRecordHoweverManyCameBefore`, which is expected to fail.
