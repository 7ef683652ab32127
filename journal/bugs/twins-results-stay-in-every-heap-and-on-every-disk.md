# A twin's results stayed in every heap and on every disk

**Found by** a tester of the operator's tools.

**How it showed.** After a confirmed run of 200,000 small results, each took 641 bytes of a voter's heap, where the manual says 80, and a disk had twice their bytes. While the twin ran, each disk sent the leader the names of all its results every second.

**Cause.** A twin's shards labelled their puts as any others do, so each index listed those as results that were yet to be confirmed. None ever is.

**Fix.** A twin's puts have no labels, so they are collected as other garbage is, after half an hour. An index also drops any run's unconfirmed results from its heap once it knows that run's end. That covers a cancelled run, and the twins that the release has left.

**Tests.** `ConfirmTest`, and `IndexExchangeTest.theResultsThatARunNeverSavedLeaveTheHeapWithItsEnd`.

**Cost.** The packs of a twin that ran under the release stay on the disks until its run is deleted. A twin whose results are withheld for over half an hour may have to compute them again.
