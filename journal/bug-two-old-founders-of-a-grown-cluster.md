# Two old disks among the first three voters revive that group

**This is open.**

**Found by** an independent review, in its model of the control group.

**How it shows.** In the simulator, three founders grow to five voters while the third founder is down. After a power cut the other two come back with old disks, and the
three founders start first. They elect a leader that lacks what the five saved. That group halts when a later node asks to join, but until then it may deny a saved run.

**Cause.** The three data folders hold just what those of a cluster that never grew would, so no mark contradicts them.

**Fix.** Not tried. Each voter could keep a mark in the cluster's folder whenever the voters' addresses change, as a lone voter keeps its partner there.

**Test.** `OldDisksTest.twoOldDisksOfAGroupThatHasGrownToFiveDoNotReviveTheFirstThree`, which is expected to fail.
