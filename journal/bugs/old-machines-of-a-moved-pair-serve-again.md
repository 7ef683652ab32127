# After a pair had moved, its old machines served a second history

**Found by** a tester of the control group's fixes. It came with [a fix](copy-keeps-the-seat-of-a-pair.md) that was never released.

**How it showed.** Both voters of a pair moved in turn, by copies of their folders, and saved a run. With the new nodes down, the old two were started. They denied that run, and saved another with its number.

**Cause.** The first folder that was left behind was allowed to answer for its copy, which alone knew of the second move.

**Fix.** That rule is undone. Only a folder with the very seat answers for it.

**Test.** `MovedVoterTest.theFoldersThatAPairHasLeftBehindServeNobody`.

**Cost.** The wait that the rule had ended is back.
