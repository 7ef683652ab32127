# Packing columns in pairs

**Problem.** In a profile of `flood` on eight nodes of four cores, packing took 11 ns for each request of the job, unpacking 7 and the streams' hashes 5. The whole was about 340.

**Options.** A loop packed runs of 25 to 85 made-up claims into 3,000 logs of 128 KiB, with a node's JVM options, on a busy AMD EPYC. These are ns for a claim, the best of eight rounds, in two runs each.

| way | into memory that is in the cache | into the logs | unpacking from the logs | bytes |
| --- | --- | --- | --- | --- |
| not packed | | 2.1 to 2.8 | | 24 |
| a column at a time, in whole bytes | 12.1, 12.2 | 12.9, 14.0 | 6.7, 6.9 | 19.5 |
| the same into a scratch array, and then copied | | 14.4, 15.2 | | |
| **two columns at a time, in bits** | 6.0, 5.8 | **7.9, 7.3** | 6.7, 6.3 | 18.7 |

We guessed that packing waited for the log's cold memory, and that a scratch array would cure that. It was the passes instead: the JIT checks every index of a loop whose stride is not a constant, so only fewer turns help.
Touching a batch's cache lines before unpacking it gained nothing clear. Taking the salt out of the hash's loop took that from 3.3 and 3.5 ns to 2.8 and 2.7, with the same values.

**Not packing within a machine lost.** The design expected it to gain. Whole runs of `flood`, seed 1, on eight nodes of one quiet machine of 32 cores, took 687 and 656 core-seconds with the old packing, and 697 and 688 with none (`3a61de64`).
The largest node also took 120 to 180 MiB more. So everything that leaves a node is packed, and the engine need not know which nodes share a machine.

**Decision.** `Columns` takes columns in pairs. A pair whose first three rows need over 48 bits is copied as it is, which gives up at most a byte of the eight.
