# A paged state keeps its dead arrays

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** An object that replaced a large array in each step ran out of memory.

**Cause.** A paged graph lets go only at a sweep, which is due when its cells have doubled, or after 16 images. A large array counts as one cell.

**A way to fix it.** Count such arrays by their bytes when deciding on a sweep.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
