# A count of rare faults depended on one deal of the schedules

**Found by.** The project's own simulated test.

**How it showed.** After the fixes of flow control and memory, `RareSchedulesTest.aRunThatGathersOnASmallClusterKeepsEveryPromise`
counted 11 moves out of a gathered run, where it demands 13. No schedule broke a promise.

**Cause.** Any change of timing deals its schedules anew, and whether a fault then finds the run on one node is
chance. These are the counts of its three rings, before those fixes and after them:

| seeds | 0–11 | 12–23 | 24–35 | 36–47 | 48–59 | 60–71 | all of 0–81 | time on one node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `5b89789` | 14 | 24 | 20 | 19 | 20 | 20 | 128 | 3,136 s |
| `c99aeed7` | 13 | 20 | 20 | 10 | 29 | 20 | 124 | 3,054 s |

All 246 runs of each build gathered, and kept every promise. The counts of a seed differ by 0.05, with a standard error of 0.22.
The shortest ring gave 63 and 66 moves on 289 further seeds.

**Not mended.** The rate is unchanged, so the system is not at fault. [A later fix](one-shard-takes-all-the-room.md) dealt the schedules anew, and the test passes unchanged.

**It failed again** after later fixes, with 11 and 12 for the two sizes of cluster. The same six sets of seeds then gave 11, 21, 14, 22, 20 and 13 on the small one, and three gave 12, 16 and 6 on the large.
So the bar of 13 is within the spread of the first, and about the mean of the second.

**The test was replaced.** Every former schedule still runs, and must keep every promise. Thirteen more must each gather, have that one node restarted on top of their random faults, and move.
So the thirteen moves no longer come by chance. The random schedules alone are no longer required to find thirteen.
