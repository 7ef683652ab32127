# With 10,000 kept runs, every node spent a core on adding up its cache

**Found by** `bench/kept-runs`, which makes real runs. An earlier measurement had copied one run's record, and so had left the cache empty.

**How it showed.** Beside 10,000 runs of `hello`, a further one cost the leader 141 to 177 ms, against 80 to 86 ms beside ten. Three quarters of a profile's samples were in `CacheFolder.usedBytes`, on a thread that was busy even while no run was.

**Cause.** Each run leaves a folder of remembered work. Every two seconds a node trimmed each folder to the allowed size, and each trim first added up the sizes of all the folders.

**Fix.** Nothing is trimmed unless the cache is still too large once the runs that are not in use have gone.

**Test.** `CacheFolderTest.findingThatManyRunsFitTakesNextToNoWork`, which took 6.5 s of a core without the fix.

**Cost.** None.
