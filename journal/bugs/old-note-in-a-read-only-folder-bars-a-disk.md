# A note in a folder that had become read-only kept a disk out

**Found by** a tester of the control group.

**How it showed.** The cluster's folder was made read-only after the first start. After a restore and a recovery, a node that returned with its later disk exited at each start.

**Cause.** A node that leaves its history deletes its notes, also those in the cluster's folder that it no longer uses.

**Fix.** Where the spare folder is in use, a blank note there hides the old one (`NoteFile`). The note of the group's growth had the same fault, and now uses the spare folder too.

**Test.** `ProgressFileTest.notesThatCannotBeDeletedAreHiddenByTheSpareFolder`, which fails without the fix.

**Cost.** None in speed, format or protocol.
