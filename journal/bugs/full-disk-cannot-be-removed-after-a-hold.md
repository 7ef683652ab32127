# A node with a full disk could not be removed after a hold

**Found by.** A tester of the indexes' new exchange.

**How it showed.** With one disk full, eight holds and a new leader, `cluster remove` of that node waited without end for it to say which runs it knows. The release removed it in 6 s.

**Cause.** `IndexExchange.take` wrote the holds first, and that threw before it had noted where it differed from the leader. So it repeated the first round for ever, whose report is not taken while the digests differ.

**Fix.** It takes in the answer whether or not the write succeeds.

**Test.** `IndexExchangeTest.aReportIsTakenThoughTheDiskHasNoRoomForHolds`.
