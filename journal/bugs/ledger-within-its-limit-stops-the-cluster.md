# A snapshot of a ledger within its limit ran every voter out of memory

**Found by** a tester of the operator's tools.

**How it showed.** With long names and heaps of 256 MiB, submissions were refused at 87 MiB, as they should be. At the next snapshot all three voters ran out of memory, and again after each election.

**Cause.** The ledger was encoded into a growing array, which was copied twice. Loading made two copies too, beside the old ledger. One array also held a ledger to 2 GiB.

**Fix.** The codec writes to a stream and reads from one, through 64 KiB. The file has the same bytes as before.

**Test.** `ratis.LargeSnapshotTest` compares the bytes, and writes and reads a ledger of over half the heap.

**Cost.** A snapshot is encoded twice, since its size is needed first, and read twice, since its checksum is. That was not timed. A follower that is sent a snapshot still has its old ledger beside the new one.
