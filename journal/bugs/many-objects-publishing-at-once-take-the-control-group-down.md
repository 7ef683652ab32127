# Many objects that published at once took the control group down

**Found by** a tester of large sizes.

**How it showed.** On three nodes of 1 GiB, 100 objects published 1,000 one-line results each. The log took 180 MiB, there were four elections and a restart, and three commands got no answer. One object that published them all took 7 MiB.

**Cause.** A shard repeated its report, of up to 2,048 results, every 300 ms. The leader queued every repeat, and proposed each as a new entry. So once a round of all shards took it over 300 ms, it fell ever further behind.

**Fix.** The queue keeps only a shard's latest offer (`ReportQueue`). A shard has one proposal under way, and a run's shards together 8,192 results (`SavesUnderWay`). The others wait their turn in the order in which they came.
Results that are saved, and chunks that are on their way, are not proposed again. One that differs from the saved one still is, and fails the run. A large report is repeated later, and a small one as soon as before.

The repeats had done one useful thing. Each asked the holders afresh, and so did not wait for one that had been suspected meanwhile. `ReplicationCheck` now stops waiting for such a holder itself.

**Tests.** Three cases of `SavingTest`, and `ReportQueueTest.onlyAShardsLatestOfferWaitsAndItKeepsItsPlace`.

**Cost.** After an election, a report of 2,048 results may take 2.3 s to be repeated, and not 0.3.
