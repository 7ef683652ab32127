# A client could print a stack trace as it closed

**Found by.** A tester of the clients.

**How it showed.** `results` once printed a `RejectedExecutionException` from Netty.

**Cause.** By reading: a dial or a look-up of a name was still under way when `Sockets` closed, and found its threads stopped.

**Fix.** Such a dial is dropped quietly. The first fix tested a flag on the look-up's thread, which left a gap before the socket was
handed to Netty, and a client that was cut off still printed traces. The socket is now opened on its own event loop, which can't stop meanwhile.

**Tests.** `SocketsTest.aDialThatComesJustAfterClosingThrowsNothingForNettyToPrint`, and `aDialThatClosingOvertakesGivesNettyNoSocket`, which printed the trace before the second fix.

**Cost.** None.
