# A restore copies a shared value for each holder

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** After the loss of one node, 2 MB that its objects had shared needed 600 MB, and the run failed.

**Cause.** An array counts as borrowed only until its value has been through a checkpoint. Later images hold it as each object's own, and a restore builds one for each.

**A way to fix it.** Keep naming the array by its value for as long as it is shared.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
