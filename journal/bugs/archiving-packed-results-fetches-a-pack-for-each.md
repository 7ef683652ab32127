# Archiving small results fetched a whole pack for each

**Found by.** A tester of the operator's tools.

**How it showed.** 40 MB of results whose names did not sort in the order saved took 3,932 MB and 161 s to archive.

**Cause.** The archive read them by name, and a client keeps only 16 MiB of packs. `FetchedChunks` puts what is fetched again and again into a temporary file, but counted results and not packs.

**Fix.** It counts what is fetched, so no order of reading fetches a pack over five times. That also covers a wiring that reads such results with `--input-from`. The archive reads in the order saved, and so fetches each once.

**Test.** `FetchedChunksTest.soDoesOneThatReadsSmallResultsAcrossTheirPacks`.
