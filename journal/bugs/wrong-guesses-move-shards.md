# A large run moved the shards of sound machines at their judges' warning

**Found by** the runs on 499 one-core machines.

**How it showed.** After a power cut, two entries moved 56 shards from six machines that were never suspected. Each entry sent every host a view, while the leader had no idle time. A run under faults had two more such machines.

**Cause.** A large run with hubs replaced any silent owner without waiting for the verdict, which comes about 0.6 s later. Machines that restore their shards on a crowded hypervisor are often silent for that long.

**Fix.** The guess is removed. `00a6ce6ac` has it. [Its one trial](../night-with-fewer-waits.md) differed from the base by less than the base did from itself.

**Test.** `LossesInALargeClusterTest.soItDoesForTheVerdictOnAnAccusedOwnerWhichKeepsItsShardsUntilThen`. The two tests of the guess went with it.

**Cost.** By reasoning, such a run stands still for about 0.6 s longer at a real loss, unless that closely follows another.
