# What an old cluster's results cost

**Problem.** Much went through every result that the cluster had ever saved: repair twice a second, the census at each change, each look-up of a blob, each disk's update of its index, each run's end, and
each disk at every commit of a checkpoint. Every disk was also listed every three seconds.

**Decision.** The leader keeps a table of blobs, grouped by their holders (`BlobTable`), and updates it only for the runs whose records have changed. Repair and the census judge the groups.
The indexes' digests are kept for each run (`IndexFeed`). A disk keeps its checkpoints apart from its durable blobs. Surveys rest for longer the more blobs there are, until a node changes, drains, or has garbage or surplus copies.

`bench/many-results/run`, once for each build, with three nodes on three cores of a machine that other work overloaded. The changes were not measured one by one.

| | before | after |
| --- | --- | --- |
| The first 10,000 results, core-seconds | 58 | 51 |
| The next 90,000 | 351 | 293 |
| The half minute after the first | 8.3 | 8.0 |
| The half minute after the second | 28.9 | 12.9 |
| Live heap of a follower, MB | 146 | 93 |
| Live heap of the leader | 250 | 158 |

We did not profile what remains of the quiet half minutes. A running run's list is still walked once whenever the table or the digests are brought up to date, and a batch of trims still walks them all.

**What was given up.** Among blobs with equally few copies, repair no longer takes results before programs and inputs. A spare copy whose upload failed is missed for longer in a large cluster.

**Not built: a stopped run's list in a blob.** A histogram of a follower's heap shows that the ledger has about 0.3 kB of a result's 0.8. The rest is the disk's stamps and its index's sets of names and hashes. So moving
the list alone would gain under half, while every guard of saved results came to depend on a blob that may be out of reach. All three must move to the disk together, and [the groups' holders](store-for-terabytes.md) into the ledger.

**For deletion.** `BlobTracker` counts each blob's references, and follows a run that leaves the ledger, so repair would collect just the blobs that no other run shares. The indexes would still protect them, and need a tombstone.
