# A replay that never catches up does not fail an endless run

Nothing was changed. All but the test is reasoning.

**Found** as what was left of [the gate on results](replay-misleads-other-shards.md).

**How it would show.** A faulty machine makes a replay leave out a request that others have had. If the program never ends, the run saves nothing more, and does not fail. After 20 s, `status` says that results are withheld.

**Why it stays.** A replay that will never send the request looks like one that has yet to, and to tell them apart is to decide whether a program halts. The gate could only guess, by a time limit.
Opening it then could save results of two histories. Failing the run then would end sound ones, since a replay from the beginning, or on a starved node, may take any time.

A clock that replays exactly would decide it: if each message carried a count of its sender's loop iterations, a replay that had passed that count would have differed. Polls are spaced by the real clock and left out
of vectors and the JDK's calls, so there is no such count today, and it would cost something in every loop.

Faults that each come before the last replay has caught up stop all results for the same reason, and only while they last.

**Open** as `replay-that-never-catches-up`. `DivergenceTest.aReplayThatLeavesARequestOutFailsTheRunThoughItNeverEnds` is expected to fail. Its run has saved nothing more, and still runs, after a simulated minute.
