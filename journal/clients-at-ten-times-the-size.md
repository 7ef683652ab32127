# The clients at ten and a hundred times the usual size

**The question.** Do a client's time and memory grow no faster than its input? Two earlier bugs were of that kind, so we measured it for files, results, futures and kept runs.

**Method.** Each client submitted a program to one local node with a heap of 2 GiB, waited, and fetched the results. All shared four cores of an overloaded machine, with their folders in memory.
Each cell is one run of Python's client and one of Java's, so only the growth means anything. CPU and the peak of resident memory are those of the client and its `idem serve`, whose start takes about 7 s of CPU. The heap was not limited, so the memory includes garbage.

| what grows | count | wall, s | CPU, s | largest process, MiB |
| --- | --- | --- | --- | --- |
| input files of 10 bytes, all handed to one object | 2,000 | 5.6, 5.0 | 9.8, 9.8 | 230, 232 |
| | 20,000 | 13.9, 9.1 | 20.5, 17.2 | 634, 371 |
| | 200,000 | 121, 125 | 81, 79 | 2,414, 2,367 |
| results, of `bench/many-results` | 2,000 | 6.3, 5.3 | 8.2, 7.9 | 214, 210 |
| | 20,000 | 7.1, 8.0 | 11.8, 12.9 | 271, 272 |
| | 200,000 | 25.8, 22.3 | 31, 32 | 679, 759 |
| futures that the wiring passes on | 10,000 | 7.3, 5.8 | 9.6, 7.8 | 348, 220 |
| | 100,000 | 6.6, 8.2 | 8.8, 10.7 | 281, 277 |
| | 1,000,000 | 18.8, 16.7 | 16.2, 15.2 | 1,440, 1,723 |

These are medians of 15 calls, in milliseconds, and one `idem archive` of each kind, after [its fix](bugs/idle-archive-asks-for-all-runs-once-per-run.md):

| kept runs | `runs()` | `status()` | submit and wait | largest process, MiB | `archive` of the new runs | `archive` with nothing to add |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 56, 56 | 26, 32 | 255, 264 | 236, 240 | 8.9 s for 100 | 4.2 s |
| 1,000 | 145, 160 | 27, 30 | 257, 250 | 421, 362 | 26 s for 900 | 13.8 s |

**Verdict.** CPU and memory grew by less than the input at every step. So did the wall time, but for 200,000 files, which took 9 and 14 times as long as 20,000, while the client's CPU grew 4 to 5 times. We did not find out whether the node or the machine's load took the rest.

**Seen on the way.** An object that reads each of 20,000 tiny files in turn took 72 and 85 s, and one that reads 2,000 took 6 and 8. That is linear, but 4 ms for each file, on the node's side. The cluster here had no archive, with which each command asks for all runs.
