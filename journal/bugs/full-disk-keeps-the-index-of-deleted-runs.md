# A full disk kept the index of deleted runs

**Found by** a tester of the operator's tools.

**How it showed.** Four runs of tiny results had 3 MiB of packs and 80 MiB of index, on a disk with 31 MiB free. Two were deleted. Their 40 MiB of the index stayed, and a new run waited for space.

**Cause.** A compaction needs room for a second copy of all that is kept, and had no other way to free a record.

**Fix.** If it finds no room, it frees the deleted runs' records where they are (`RecordFile.free`). A header that says how far to skip is written over the first of each series and synced. Only then are the blocks behind it given back, as a hole in the file.
So a power cut leaves the records, or the gap, or a torn header, which costs only deleted records. The file is written anew once there is room.

A file for each run would have made every save sync a new name, and a large cluster keep thousands more files. Room for a copy in the headroom would double what the index takes of every disk.

**Test.** `CompactionTest.withNoRoomForADraftTheDeletedRecordsAreFreedWhereTheyAre`.

**Cost.** The index has a new kind of header, in format 14. It needs Linux, and a file system that has holes, as ext4, XFS, Btrfs, ZFS and tmpfs do. A series of under 16 KiB waits for the rewriting.
