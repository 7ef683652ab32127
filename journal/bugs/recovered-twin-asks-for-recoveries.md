# A recovered twin kept asking for another recovery

**Found by** an independent review, by reading, and then seen on node processes.

**How it showed.** After a recovery that made a new group while a confirmed run was running, `status` and `results` warned that the cluster had forgotten part of its twin. By reading, no further recovery would change that, and its disks could not be drained.

**Cause.** A twin stores what it publishes, so disks list that as unconfirmed. A recovery gives a twin no results, but `IndexProgress.exceeds` expected every run that was cut short to have been given its unconfirmed ones.

**Fix.** It expects none of a twin.

**Test.** `DiskInventoryTest.whatARecoveredTwinHadStoredDoesNotAskForAnotherRecovery`.
