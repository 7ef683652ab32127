# A majority with sound disks waits for one dead voter

**This bug is open.** It costs only time, and undoing its cause would bring back a loss of saved runs.

**Found by** a tester of the promises.

**How it showed.** Five voters restarted, and one stayed dead. There was no answer until it was back, where `1aa4a72` had answered.

**Cause.** It is the price of [another fix](bug-two-old-disks-lose-saved-run.md). Four restarted voters can't tell that two of their disks are not old.

**A way to fix it.** None is known that keeps that fix, without a witness outside the disks.

**Test.** A case of `OpenGroupBugsTest`, which is expected to fail.
