# A paged state kept its dead arrays

**Found by** an independent review.

**How it showed.** An object that replaced a large array in each step ran out of memory.

**Cause.** A paged graph lets go only at a sweep, which was due when its cells had doubled, or after 16 images. A large array counted as one cell.

**Fix.** Each image weighs the guests, and their growth since the last sweep counts towards the next. It is compared with the cells that a sweep must walk, and not with the whole state,
so one new array that is larger than the map beside it is enough. A weight that is fixed at admission would not do for a future, whose value may come later.

Neighbours: the array behind a `StringBuilder`, `BitSet`, `ByteBuffer` or `BigInteger` is a guest like any other. Shared values and the values of futures are weighed too. What is dropped while nothing grows still stays for
up to 16 images, as the documents say, but takes no more than it did alive.

**Test.** `OpenMemoryBugsTest.aPagedStateLetsGoOfTheArraysThatItHasDropped`, and `PagedGraphTest.externalsThatWereDroppedGoOnceTheyHoldMuch`.

The reviewer's script could not tell on a busy machine, three times: its run of 1,000 steps did not end in the 115 s allowed. There, 300 steps took 41 s, and 38 s with the small map that never met the bug.
A copy with this one change exited with 0, after 139 s in the same heap.

    - timeout 115 ./idem run ...
    + timeout 300 ./idem run ...

**Cost.** More sweeps, each of which follows new arrays or values of at least eight bytes for each cell that it walks. The time was not measured. No format changed.
