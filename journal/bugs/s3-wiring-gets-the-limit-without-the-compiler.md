# A sound wiring on S3 was refused as endless

**Found by.** A tester of the fixes for S3 and keys.

**How it showed.** A wiring of 40 s passed from a folder, and was given up after 60 s from S3. The release ran it in 92 s.

**Cause.** The node's process got the client's limit, but has no optimizing compiler, which made this wiring 2.2 times as slow.

**Fix.** It gets twice the client's limit. A wiring that comes close to that limit on the client may still need `-Didem.check.seconds`. An endless one now holds up the node's other wirings for two minutes.

**Test.** `BucketInputTest.aNodeGivesUpAnEndlessWiringAfterTwiceAClientsLimit`.
