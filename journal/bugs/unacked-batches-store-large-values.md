# Small batches that were not yet acked made checkpoints store large values

**How it showed.** In `LargeValuesTest`, checkpoints held 8 MB of values that all their readers were done with, in place of 16 KB.

**Cause.** A checkpoint holds a few unacked batches rather than ask whether they have arrived, and judged that by their own size alone. But a
batch pins each future that it mentions, so every large value of the last half second was stored. The test had missed it while its run stood idle
before its first checkpoint, which gave the acks time to come.

**Fix.** The checkpoint also asks wherever the batches mention more than 24 KiB of the values that it would otherwise leave out. That is the limit
for the batches themselves, so links that carry only small futures ask no more often than before.
