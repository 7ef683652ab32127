# With input in S3, an endless wiring held up other submissions for half an hour

**Found by** a tester of the clients.

**How it showed.** An endless wiring was not given up after 60 s, and a sound submission waited behind it.

**Cause.** A node gave every wiring 30 minutes, since it had ended once on the client. With input in S3 it has not.

**Fix.** The client sends its own limit, which counts if the node's wiring is the only one, up to those 30 minutes. So the error's advice to raise the limit works too. A node still wires one program at a time, since each may need all its memory, so another submission can wait for that minute.

**Test.** `BucketInputTest.aNodeGivesUpAnEndlessWiringAfterTwiceAClientsLimit`.

**Cost.** A wiring on input in S3 that computes for over a minute needs `-Didem.check.seconds`, as on a folder.
