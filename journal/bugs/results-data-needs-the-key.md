# `results --data` needed the key of a local cluster

**Found by** an independent review, as a lead, and proved by a tester of the store.

**How it showed.** Given the folder of a local cluster with TLS whose `key.pem` was gone, it failed, though the manual says that it needs no credentials.

**Cause and fix.** It loaded the whole configuration just to count the nodes. It now reads only the founders.

**Test.** `LocalRollTest`.

**Cost.** None.
