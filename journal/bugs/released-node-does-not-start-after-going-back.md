# Version 0.2.0 did not start on its backup after an upgrade was called off

**Found by** a tester of restores, before the change was released.

**How it showed.** A voter was upgraded, stopped and given its backup again. Version 0.2.0 then exited with `RestartMarker has no field 2`.

**Cause.** The memo in the machine's memory had gained two fields under the same name. No restore takes that file back.

**Fix.** The new fields are in a file beside the memo, as the lease is.

**Test.** `RestartMarkerFileTest` reads the memo as version 0.2.0 does.

**Cost.** One more small file in memory.

What an abandoned upgrade left in the cluster's folder also made the next upgrade look like a restore, which [has been fixed](too-many-stale-disks.md).
