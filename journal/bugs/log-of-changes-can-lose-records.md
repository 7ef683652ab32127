# A change is made though no disk has its record

**Found by** an independent review of weakened promises.

**Cause.** A voter whose disk refused a record kept it in memory, and answered as if it had synced it. So a deletion could leave no record once those nodes restarted. Also, `remove` let a server go whether or not anybody had copied its log.

**Fix.** Only a sync counts towards the majority. Before it removes a live server, the leader copies that server's records to a majority of the voters.

An outcome is still `unknown` if the leader falls before logging it, and a request that is sent again may be listed twice. Neither loses a change, and the promise allows both.

**Tests.** Both cases of `LoggedChangesTest` failed before.

**Cost.** While most voters' disks take no write at all, nothing can be cancelled or deleted, and space must be freed by other means. The store's own blobs leave 32 MiB free. A removal takes three more requests for each voter.
