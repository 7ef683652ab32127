# A client could print a stack trace as it closed

**Found by.** A tester of the clients.

**How it showed.** `results` once printed a `RejectedExecutionException` from Netty.

**Cause.** By reading: a dial or a look-up of a name was still under way when `Sockets` closed, and found its threads stopped.

**Fix.** Such a dial is now dropped quietly. The trace itself was not reproduced, and a look-up that ends in the very instant of
closing may still print one.

**Test.** `SocketsTest.aDialThatComesJustAfterClosingThrowsNothingForNettyToPrint`.

**Cost.** None.
