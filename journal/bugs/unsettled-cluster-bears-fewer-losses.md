# A new voter votes before it has copies

**This bug is open.** No fix was built.

**Found by** those who wrote the rules for copies, by reasoning. It has now been staged in the simulator.

**How it shows.** A lone founder with 400 results grows to five voters, and is destroyed at that moment. The other four elect a leader, and some blobs have no copy. The cluster had not called itself settled, and reports such results as unreachable.

**Why a later vote would save no result.** This is reasoning. A blob is lost when all of its holders are destroyed before repair has copied it. Repair begins when a node joins, and a vote does not slow it. If the new nodes voted only once they had their copies, the same loss at the same moment would take the same blobs, and the control group too.
It would also leave a group that has lost a voter short of one for as long as the copying takes. The gain would be only that the list of voters said what `settled` says now.

Nearly full disks and saves during a drain, which also leave fewer copies, were not looked into.

**Test.** `DurabilityTest.everyResultOutlivesTheFounderOfAGroupThatHasOnlyJustGrown`, which is expected to fail.
