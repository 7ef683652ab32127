# An old disk revived a drain that was undone

**Found by** a tester of the cluster.

**How it showed.** A drained machine got an empty disk, and was put back with `drain --undo`. When it later got its old disk back, it was draining again, and the group lost a voter.

**Cause.** The command names an address, but cleared only the record of the disk that was there at the time.

**Fix.** An undo clears the drain of every disk that was last at that address, unless it has been removed. A new field of `Entry.Drain` asks for that, so older logs replay as before.

**Test.** `UndoneDrainTest`.

**Cost.** One field in the folder format and the protocol.
