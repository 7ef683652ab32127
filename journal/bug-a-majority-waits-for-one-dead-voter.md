# A majority with sound disks waits for one dead voter

**This bug is open.** A fix was built, and undone since it could give a wrong answer.

**Found by** a tester of the promises.

**How it showed.** Five voters were killed, and four were started again. There was no answer until the fifth was back, where `1aa4a72` had answered. It was the same with three, of which one restarted soon after another fell silent.

**Cause.** It is the price of [another fix](bug-two-old-disks-lose-saved-run.md). Restarted voters can't tell that their disks are not old.

**What was tried.** A node noted what each seat had promised in its machine's memory, which no restore of a disk takes back, and a restarted seat took its floor from there
when its survey lacked answers. A model found no second history in that. But the silent voter may have been *recovered* without the others, and testers of the control group showed it twice:

- `memo-revives-a-recovered-group`: two voters that had been down reopened the old group, denied a run that the recovered one had saved, and saved another that was then forgotten.
- `paused-voter-and-a-memo-revive-the-old-group`: the same with one of them only paused, after the rule had been narrowed to need a voter that never stopped.

A wait is the lesser harm, so no seat opens by its memo. The memo now holds only [the mark of growth](bug-two-old-disks-of-a-regrown-cluster.md).
The same testers found that this mark outlived a second founding, and kept the new group closed (`memo-outlives-a-second-founding`). An empty disk that joins behind it now drops it.

**Left to try.** A lease: the memo would count only for some seconds after its seat last heard from a leader, and a recovery would first call the missing nodes for longer than that.
After a reboot no fix is possible, as [docs/failures.md](../docs/failures.md#not-covered) shows.

**Test.** Three cases of `OpenGroupBugsTest` are expected to fail. `MemoTest` has the two wrong answers, on Ratis.
