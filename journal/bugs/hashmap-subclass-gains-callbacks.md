# A subclass of HashMap had callbacks that the check did not know

**Found by.** An independent review.

**How it showed.** A wait in its own `removeEldestEntry` broke down on a cluster only, and the table could evict entries.

**Cause.** The analyses saw the superclass that the class was compiled with, and a linked table then took its place.

**Fix.** `Hierarchy.platformMethods` includes the methods that the replacement adds, so waits in them are guarded. Two things
are refused, since they would not run as their Java says: such a `removeEldestEntry`, and an interface's default method that
a method of the linked table would clash with. [More such methods](hashmap-subclass-sequenced-views.md) were found later.

**Test.** `HashMapThatWouldEvict` and `DefaultThatALinkedSetOverrides` in `Loopholes`, which were accepted before.

**Cost.** None.
