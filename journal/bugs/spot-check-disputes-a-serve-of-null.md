# A spot check disputed a request that served nobody

**Found by** a tester of the core.

**How it showed.** A request called `Idem.serve(null)`, which only fails its future. A spot check then failed the sound run, as not deterministic, in three tries of three.

**Cause.** If that was the last request of a stretch, `ObjectReplay.serve` took the call for a wait at its end, and compared before the exception was thrown.

**Fix.** It reads the sender first, as the engine and the reference do.

**Test.** The workload `strangers` of `ReplayedStretchesTest`, which fails without the fix.

**Cost.** None.
