# After a power cut, the last node to start lost its shards without a verdict

**Found by** `RestartTest`, when other fixes dealt its schedule anew.

**How it showed.** Eleven of twelve nodes had joined again. The last one's shards went to two others, some milliseconds before it started, though nobody had suspected it. That costs only time.

**Cause.** A node that restarts gets a new number, and `ChurnDetector` took each vanished number for a lost node. So it saw a series of losses, and guessed that the one silent node had gone too.

**Fix.** A node whose disk is still live is no loss.

**A wrong guess.** The move came half a second after the election, so we first took it for a verdict, and the test for a race. A variant of the test that excused suspected nodes failed as well.

**Test.** `RestartTest`, unchanged, which fails without the fix.

**Cost.** Restarts that are quicker than a verdict no longer lead to such a guess.
