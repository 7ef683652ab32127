# Killed commands leave a folder or addresses behind

**This bug is open.** Nothing is lost by it, and no fix was tried.

**Found by** [a newcomer's trial](../newcomer-trial.md), and [a review](failed-add-leaves-its-address.md).

**How it shows.** After `kill -9` of `idem run`, its cluster's folder stays in the temporary folder. An interrupted `idem cluster add` leaves addresses at which the next `up` starts nodes.

**Cause.** Only the command itself cleans up. A later run could delete the folders whose owner has gone.

**Test.** `KilledRunTest` is expected to fail. The interrupted `add` has no test.
