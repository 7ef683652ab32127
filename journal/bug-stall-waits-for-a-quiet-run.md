# A stall of flow control lasts for as long as any other object works

**This has not been mended.** A run that ends gives the right answer, only later. One that never ends may never save a result that it should.

**Found by** a tester, by reading.

**How it showed.** In the simulator, a sender must queue 800 KB of requests before their receiver can go on. In a quiet run the receiver's result was saved after 1.6 s. Beside an unrelated object that calls itself 20,000 times, it took 21 s.
With a million calls it was not saved in a minute, and no sender got more credit.

**Cause.** A sender gets more credit only after two epochs in which nothing in the whole run has moved (`TerminationDetector`).

**What was tried.** Nothing. More credit for any sender that has long been held would let a slow receiver's queue grow without bound. A fix must find the cycle of waits among just the objects that are in it.

**Test.** `StallBesideWorkTest`, of which one case is expected to fail.
