# What the store still needs for terabytes

This is a design. Steps 1 and 2 were [built with changes](results-in-pieces.md). Steps 3 to 5 were not, but for [their effect on the leader's rounds](an-old-cluster.md).

**Problem.** A blob is one array of under 2 GiB, its reference names its holders, and a repair holds all of it in the heap. Every result is in every voter's heap and every disk's index, and repair, the census and the indexes' updates each go through them all.
[The policy](replication-policy.md) puts four fifths of all saved bytes on each voter.

## Steps, each of which can land alone
1. **Chunks.** Cut a large blob into chunks of 16 MiB, each an ordinary blob of today, so puts, fetches, scrubbing and repair stay as they are, and fit the heap that repair already allows itself. A *manifest* lists their hashes, and is itself a blob, which names a terabyte in 2 MiB.
   A blob's identity stays the SHA-256 of its bytes, which receipts and manifests of runs already use, with a `long` size. Cut at fixed offsets: a range then maps to chunks by arithmetic, and only whole files are promised to be skipped in an upload.
   A blob of one chunk needs no manifest, so older results need no conversion.
2. **Reads by range and writes in pieces.** A read checks each chunk against the manifest, and keeps it in a bounded cache on the node's disk. A writer stores each chunk as it fills, and a checkpoint holds only the hashes so far, the state of the digest and the open chunk.
   Chunks that nothing names yet are held every few seconds, as a submission's blobs are now.
3. **Locations apart from names.** A chunk belongs to one of a few hundred *placement groups*, by its hash. The ledger records the holders of each group and not of each chunk, so its size no longer grows with the data, and the loss of a disk is one entry.
   `ReplicationPolicy` chooses and judges a group's holders as it now does a blob's. Holders of a group compare digests of their listings and copy from each other, so the leader's surveys go. `Ledger.moved` and the holders in `BlobRef` go too, but for checkpoints' layers.
4. **Where groups go.** Manifests and small results stay on the voters. Groups spread over all servers, three copies in three zones, or to an object store. That is a weaker promise than the voters' one, so it must be a choice: by default, and in any cluster without zones, every group is on the voters.
5. **One list for each run.** When a run stops, its results go into a blob, and the ledger keeps the hash and the count. Indexes name that blob. Collection marks from the lists and the manifests, when a run is deleted and not twice a second. A deletion is a tombstone, which wins in a recovery.

## What must keep holding
- A result is reported only once [its holders know that it is saved](confirming-to-the-holders.md). For a large one, that is the holders of its manifest.
- `ReplicationCheck` can't read a terabyte back before each save. It must ask only for the chunks' presence, since each was read back when it was written.
- `Trimmer`'s order of steps carries over to groups: stamp, read back the holders that stay, commit, and delete only what is untouched.
