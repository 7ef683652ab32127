# A sound Zstandard page was called damaged

**Found by** a tester of the clients and connectors, from public reports against the library.

**How it showed.** A file that Spark wrote with Zstandard at level 20 or above was refused as damaged, even with 200 rows.

**Cause.** Spark streams a page, so its frame names the level's whole window. The library refuses a window over 8 MiB, though it uses none when it unpacks into one array.

**Fix.** `Compression` hands it a copy whose first frame names 8 MiB. A page of several such frames would still be refused; no writer is known to make one.

**Test.** `PeersFilesTest.readsZstandardWhateverItsWindow`.

**Cost.** One copy of each such page.
