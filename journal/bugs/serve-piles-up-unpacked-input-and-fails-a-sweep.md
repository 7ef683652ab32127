# `idem serve` kept the unpacked input of earlier submissions

**Found by** a tester of the clients.

**How it showed.** In a sweep over one gzip file, 4 of 40 sound variants were refused for lack of room in a temporary folder that looked empty.

**Cause.** Unpacked, downloaded and fetched input goes to files without names, which were closed only when they were collected. They take almost no heap, so that could be many submissions later.

**Fix.** All three come from `NamelessFiles`, which `serve` closes after each command that has had the process to itself. Only those open an input. Making each input closeable would have changed every holder of one, for the same effect.

**Test.** `ServeCommandTest.itKeepsNoUnpackedInputOfAnEarlierCommand`.

**Cost.** None.
