# A removed node joined again with an earlier disk

**Found by.** A tester of the core.

**How it showed.** A node came back with an empty disk, was removed, and was then started with its first disk. It became a voter, on a machine that its operator took for retired.

**Cause.** A removal marks only the latest disk at the address.

**Fix.** `Registrar` turns away a replaced disk whose address was last held by a removed node. One that knows more than the ledger is still let in, since it may show that the cluster went back. The refusal says how to keep the folder's data.

**Test.** `RemovedNodeTest`.
