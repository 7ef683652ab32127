# Forgetting a long chain of values made a run crawl

**Found by** a tester of [the fix for chains with several homes](chain-of-several-homes-is-forgotten-slowly.md), which had caused it.

**How it showed.** Two objects wrote a history of 30,000 pages in turns, and dropped it. Their later calls went at 20,000 a second, in place of 1.4 million.

**Cause.** Each withdrawn pin frees one link, and has its home look at all that it keeps. So a chain cost the square of its length, on the shards' own threads.

**Fix.** Between two commits a shard looks at about 130,000 futures for that. A withdrawal that it passes over is as harmless as one that is lost.

**Test.** `FutureChainsTest.forgettingALongHistoryOfTwoObjectsCostsOnlyAFewTimesWhatWritingItDoes`. Dropping took ten times the work of keeping, and now takes twice.

**Cost.** A chain of thousands of links goes by some dozens at each commit.
