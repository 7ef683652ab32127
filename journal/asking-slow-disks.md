# A submission's wait for slow disks

**Problem.** On 64 machines, a run was accepted after 2.4 and 2.7 s without sick machines, and after 4.4, 7.0 and 10.0 s with them.

**A wrong guess.** We suspected the puts of the plan, and the leader's check of the copies. Both end at a quorum. In the two slowest runs, the logs show that the leader itself had fallen sick as the submission began.
In one it stayed leader, and accepted the run as its spell ended. In the other it handed over at 3.9 s, and its successor took 3.1 s more, probably since it began the second check from cold. That is not fixed.

**What was the store's.** Before it sent a chunk, a client asked each of the five disks that it would go to whether it had it, and waited up to 3 s for the slowest. That fits the third run, whose input was stored at 4.1 s, against 1.9 and 2.0 s without sick machines.
`store/CopySearch` now ends as soon as the disks that have not said no can't be a quorum. If a quorum has said yes, it waits 200 ms for the others, since a record of exactly a quorum would fail the leader's check with any one of them.

We did not measure the gain on a fleet. `CopySearchTest` shows that a silent disk holds up neither answer.
