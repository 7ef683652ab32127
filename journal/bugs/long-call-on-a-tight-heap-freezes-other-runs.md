# A long call on a tight heap all but stops other runs

**Found by.** An independent review of 0.3.0.

**How it shows.** One run holds a third of the heap, inside a stream of the JDK's. A second run, with two seconds of work and a free core, had not ended after 100 s.

**Cause.** On a tight heap `MemoryGuard` has runs take turns, and before each it waits 2 s for the one that can't rest. The others get 20 ms in every 6 s.

**Open,** and not yet attempted. The guard should not wait again for a run that is still in the same call, but then it needs another way to tell whose growth it sees. `MemoryGuardTest` has a case that is expected to fail.
