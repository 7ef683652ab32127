# A silent S3 server stalled runs that did not use it

**Found by.** An independent review of 0.3.0.

**How it showed.** A run on one row from a folder had no result for 120 s, while another waited for S3.

**Cause.** `ChunkCache` had one set of turns for all fetches, and a read from a silent server keeps its turn for three minutes.

**Fix.** Buckets have turns of their own.

**Test.** `ChunkCacheTest.aSilentBucketHoldsUpNoChunkOfTheCluster`.

**Cost.** A node that reads both kinds may have twice as much on its way.
