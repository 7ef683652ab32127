# `cluster recover` ran the nodes out of heap

**Found by** a tester of the store.

**How it showed.** Three nodes of 256 MiB kept 100,000 results with no trouble. `recover --dry-run` ran all three out of memory, and said that no node answered. After the loss of two disks, every recovery failed likewise.

**Cause.** A node built its whole inventory beside its live ledger, with every record of its index decoded at once, and any failure counted as silence. To enter a generation, it decoded the whole index again, while the stopped node was still in its heap.

**Fix.** A node cuts its inventory into up to 16 parts, by the size of its index and its heap (`InventoryPart`), and the recovery asks for one at a time. An index is opened record by record. A node restarts on a thread
that holds no reference to its old self. A reading that fails is reported as such. The parts alone mended the dry run, but not the change of generations.

The index's file is still read whole, and a voter's ledger is built a second time, so a node needs room for those.

**Test.** `LargeInventoryTest` recovers a node process whose heap is too small for its whole inventory. It fails without the fix.

**Cost.** Each part takes another reading of the disk's index and log. That dry run took 17 s on four busy cores (one run).
