# A half-written log entry cost the seat if its later page reached the disk first

**Found by** an independent review, with a staged tear.

**How it showed.** After a power cut, two of three voters had only the second page of an entry that was never synced. Both seats counted as lost, and the cluster had no leader.

**Cause.** `TornTail` took what reached the disk for a prefix of what was written. Linux promises no order among pages that have not been synced.

**Fix.** The log is cut at the first broken entry if that has a sector of zeros, whatever follows. If the zeros have in truth replaced a confirmed entry, the seat reopens with a short log, which is a stale disk, and every survey allows for those.
A flipped bit leaves no such sector, and still makes the seat lost.

**Test.** `TornTailTest` tries all 64 subsets of six sectors.
