# Four messages misled

**Found by.** Two checks of the promises, and a review of outages.

| it said | cause | now | test |
| --- | --- | --- | --- |
| A node is up, and should be started. | The client reached a node that the voters had not heard from, and repeated their advice. | The node "is up but still starting or cut off", and that advice is left out. | `LateAnswerTest.aNodeThatAnswersIsNotSaidToNeedStarting` |
| A file is no result of this run, and should be removed. | A restored cluster had forgotten the result, so the file could be its only copy. | It is none "as far as that has now got", and the advice is only to take a new folder. | `ChunkCopierTest` |
| The machines were restored, or recovered without the leader. | A command ran out of patience at a recovery's fence, and gave the message for a stale cluster. | "A recovery has not ended". | `SafeRecoveryTest.aGroupThatStillRunsIsRefusedOnceItIsFenced` |
| The client's memory can't be written. | An interrupt closed the channel of a sync. That was a guess when `134db3569` fixed it. | The test confirms it: without that commit's lines, an interrupt gives the warning. | `ClientMemoryTest.anInterruptIsNoFaultOfTheFolder` |

**Cost.** None.
