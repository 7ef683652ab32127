# Requests as words, through generated stubs

**Problem.** The main job sends 2.1 billion requests, so each nanosecond that one costs is 2 core-seconds, and each
byte that one allocates is 2 GB for the collector.

**Tried.** One thread encodes 1,000 calls of `assess(int, double, Future)` into an array and then decodes and serves
them. The figures are the best of six rounds of 10 million, over three or four JVMs, on a machine with other work on it.

| sender and receiver | ns a request | bytes allocated |
| --- | --- | --- |
| a `Proxy` that encodes its boxed arguments, and generated dispatch | 40 to 43 | 102 |
| generated stub and dispatch | 6.4 to 6.5 | 0 |
| written by hand for that one method, with no switch | 2.9 to 3.8 | 0 |

**Chosen:** generated code. We expected it to equal the hand-written loop, and it doesn't, although the JIT's log shows
every call inlined. We have not found where the 3 ns go. None of these figures includes queues, hashing or scheduling.

Generating the first interface's classes in a cold JVM took about 100 ms, which every node would pay. So
`Stubs.generate` can do it once, at submission; whatever it missed is still generated on first use.

**A class travels as the hash of its name**, because that is what the receipt hashes, and so the words that are sent are
also the words that are folded. The price, by reasoning only: a receiver must find the class by trying names, once for
each class. `ClassNames` tries the program's first, and lists the JDK's base module only if that fails.
