# Two arrays with one XXH3 hash became one array

**Found by.** An independent review.

**How it showed.** Two rows of small counts, found in 3 s, gave one sum on a cluster and two on the reference, with no fault.

**Cause.** An image took the unkeyed XXH3-128 hash of a chunk for its content. So did the twin of a small array in a paged
state.

**Fix.** `ChunkName` is the whole SHA-256 hash. It names all chunks, sealed queues and tasks, the blocks of pages and the
twins of small arrays, so the neighbours are fixed with it. hash4j is no longer used. The hashes of channels and histories
stay as they are: they only detect faults, and nothing is left out or shared because of them.

**Test.** `ChunkNameTest`, with the two rows in one image, and with a change from one to the other in a large array and in a
paged one. All three failed before.

**Cost.** Every checkpoint hashes its arrays with SHA-256, also those that did not change, which is slower, and much slower
on a processor without SHA instructions. It was not measured. A chunk's entry and a small array's twin grow by 16 bytes.
Images have a new format, `IMG2`, and older ones can't be read. Saved results are not images.
