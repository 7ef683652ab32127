# A submission took time that was quadratic in the futures that its wiring passed on

**Found by** a tester of reuse.

**How it showed.** A wiring asked one object for 100,000 quotes, and handed the futures to another. `submit` took 141 s before a run of 2 s.

**Cause.** For each future, `Fingerprinter` searched the earlier requests to its answerer for its place.

**Fix.** Each place is noted once. The tester had read that a file's list of chunks was hashed again for each kind of object that holds it, and that is now done once too. The fingerprints are the same.

**Test.** `FingerprinterTest`.

**Cost.** None that was measured.
