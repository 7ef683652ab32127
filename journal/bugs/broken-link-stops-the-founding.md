# One broken link kept a new cluster from beginning

**Found by** [random schedules with wider faults](../ten-thousand-schedules.md), in the simulator.

**How it showed.** The link between two of three or four founders was broken from the start. All were running, and there was never a leader. The two ends each said that they were waiting for the other.

**Cause.** A history begins once every founder has said that it has none. A survey [asks a silent node through the others](broken-link-and-restart-of-three.md), but that of a new group did not, since its founders are mostly just still starting.

**Fix.** After 3 s it does. Every founder must still answer, and only the path is new.

**Test.** `BrokenLinkTest.aClusterIsFoundedThoughOneLinkIsBrokenFromTheStart`.

**Cost.** While a founder's machine is off, each of the others' surveys takes 3 s where it took 1.5. The cluster may begin that much later once it is on.
