# An object that is too large fills node after node

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** Its run took minutes to fail, and held up others.

**Cause.** By reading: the full node pauses and is suspected, so the shard has moved by the time that its report comes, and the report is dropped. Nothing counts these rounds.

**A way to fix it.** Count the reports against the shard, whoever owns it now.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
