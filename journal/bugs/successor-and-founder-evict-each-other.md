# Two nodes under one host name replaced each other without end

**Found by** a tester of the clients and the operator's tools.

**How it showed.** A drained founder's name was given to a new machine while its node still ran. The two then joined in turn, up to four times a second, and the cluster never settled.

**Cause.** A node that joins replaces whichever disk is at its address, and a replaced node that is running joins again.

**Fix.** When a process that has been replaced asks to join again, the leader asks its address who is there. If the node that replaced it answers, it is turned away, and told to stop that one or to move.
The documents now say that the old node must stop first.

Left: which of the two stays depends on whom the leader reaches. In the two trials whose logs were read, it was the old one, after 15 s of joining in turn.
Meanwhile the new one had made the old one's seat again, so two processes held one seat. No harm was seen, but the group's rules assume one process at an address.

**Test.** `TakenAddressTest`, which failed before. The tester's script passed three times of three.

**Cost.** One more call when a replaced process joins again.
