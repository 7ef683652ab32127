# A node whose syncs of blobs hung was shown as sound

**Found by** an independent review.

**How it showed.** Only the syncs under `blobs/` hung. Writers passed over the disk, but its node stayed live, and `idem status` said nothing.

**Cause.** The probe of the disk syncs a byte of its own, and waited only for the control group's work.

**Fix.** The probe also waits for the writes of blobs, and of their names to the index, that are overdue (`Writes`): those that have had a second for each megabyte under way.
So the node keeps out of the cluster 5 s later, as for any hung disk, and returns when the write does.

With that alone, an idle cluster still showed it as live for 8 s more, since judges excuse a node whose connections were reset. So a node that is about to keep out now accuses itself first.

**Test.** `HungBlobSyncsTest`.

**Cost.** A disk that takes over 5 s more than that for one write counts as hung until the write returns, and is then allowed twice as long.
