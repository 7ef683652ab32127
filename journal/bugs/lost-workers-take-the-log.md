# Lost workers took whole objects' logs along

**Found by** a tester of the logs.

**How it showed.** Three servers and six workers ran a program, and all workers were killed 10 s after its end. `idem logs` gave 140 of 180 lines, with no warning.

**Cause.** `LogKeepers` ranked all nodes alike, so all three copies of a line could be on workers, or in one zone.

**Fix.** Two of the three keepers are servers, in different zones where there are several. A cluster without workers or zones has the keepers that it had.
A server's room for a running run is now its share among the servers, since it keeps the copies of many workers. A worker rests longer between two sends, by the number of workers to a server, so that a chatty program can't swamp the voters.

**Test.** Both cases of `LogKeepersTest` fail without the fix, and the tester's script now finds all 180 lines. `NodeLogsTest` has a case for the room and one for the rest, and each fails without its part. They were not tried with hundreds of real workers.

**Cost.** With a hundred workers to a server, a line leaves its worker after up to a second, not 10 ms. Servers keep more of a log, within a sixty-fourth of their heaps. Lines past that bound still go with the workers. No format or message changes.
