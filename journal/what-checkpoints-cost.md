# What checkpoints cost

**Problem.** `tenfold` put 56 GiB on eight disks in 160 s, and checkpoints were estimated to take 17% of `flood`. On
one-core VMs, a checkpoint of 330 KB a node held the main job up for 350 ms. Figures here are from single runs on a shared
32-core VM, with 8 nodes, unless they say otherwise.

## Deleting
Disks deleted by epoch, below the oldest layer of any shard. So every layer stayed for 12 to 20 epochs, and state that
never changed was written again as often, only to let that mark rise.

Now the view that opens an epoch lists the layers of the host's own disk that are in use, at about six bytes each, and the
disk deletes every other layer of an earlier epoch. It is safe because checkpoints only ever gain layers of the open epoch:
a list that is late, repeated or from a deposed leader keeps too much, never too little. A restore's layers stay in use
until the shard has checkpointed again. And since the list says what to keep, it also removes the uploads of fenced owners
and abandoned epochs, and whatever a disk held when it went away. The peak on `flood` fell from 6.6 to 3.1 GiB.

*Not built:* having each owner delete what it supersedes. It needs a request for each layer, and an owner that dies leaves
garbage that nobody knows of.

## Choosing layers
An image may now build on any of the earlier blobs, not just on the newest few. That alone keeps a constant array for good,
but not state that grows beside queues: each blob is then mostly dead one epoch later, so what lasts is stored again, among
new queues. Chunks that survive now go into a blob of their own. In a model of 100 epochs, with 3 MiB that change and 256 KiB
that last in each, so 325 MiB of new data:

| survivors | MiB written | peak MiB of one copy | most layers |
| --- | --- | --- | --- |
| among new chunks | 794 | 40 | 3 |
| apart (kept) | 381 | 39 | 14 |

On `flood` itself this wrote no less than the first design, 2.9 GB against 2.8, but holds less than half as much. At most
four kept layers are smaller than 1 MiB, and 24 are kept in all. Larger ones are not merged for a restore's sake, as they
are fetched in pieces of that size anyway.

## Storing
Sampled core-seconds on `flood`:

| | before | after | what changed |
| --- | --- | --- | --- |
| disk threads | 40.1 | 17.7 | |
| of which SHA-256 | 11.0 | 2.9 | Each holder read its copy back and hashed it. A checkpoint's pieces now carry a CRC32C; the rest is lasting blobs. |
| of which opening and renaming files | 9.3 | 1.7 | The files of dropped layers are written over, and a node's small layers share a blob. |
| the senders' pool | 14.9 | 11.0 | Fewer copies. |
| snapshots | 26.1 | 21.2 | Queues are not gathered into new arrays, and types' names are written once. |
| all threads | 629 | 558 | The machine's load differed too. |

A stored byte is now hashed once by XXH3, to find out whether it is new, and once by SHA-256, where it was four times. Sharing
a blob takes a node with seven small shards from 21 requests, files and pairs of syncs in an epoch to 3. Its price is that a
restore fetches up to 1 MiB for a small layer. Neither was measured on one-core VMs.

The remaining SHA-256 ran as plain Java, in each node's first seconds. Lower compile thresholds for the two methods that call
the processor's instructions took it from 2.9 core-seconds to too few to list, on a short `tenfold`.

**Tried and dropped.** XXH3 is slow until it is optimized: 6 ns a byte for the first 5 MB, and 1 ns up to about 70 MB, against
0.09 after that. Reading through `Unsafe`, or Murmur3, was no better when cold and worse when hot.

**A bug of ours.** At first, a shard that abandoned an epoch cancelled the blob that it shared, and a neighbour that had yet to
hear of that failed the run. The simulator missed it, and an independent review found it.

## Weak
- [Against a build without checkpoints](../docs/performance.md), they took 8 to 9% of `flood`'s CPU with a young generation of
  768 MiB, but 22% in a later sitting with 256 MiB. In one profile of each, the collector had 45 core-seconds against 25, and
  the JIT 49 against 27. Our guess is that blobs now outlive the young generation; recycled buffers would be the next remedy.
- A layer is stored anew once a holder is lost, drained or restarted, but no disk scrubs its layers. A copy that rots under
  a running node used to be replaced within 20 epochs, and now within 256. If all three do, the run starts from its beginning.
- Every byte of state is still read and hashed in every epoch, and every queue is stored whole.
