# A majority with sound disks serves

**Problem.** Six everyday outages stopped the cluster, or failed its runs, where etcd would have served. Each wait came from the rule that a disk may have gone back, and that rule stays.

| outage | before | now |
| --- | --- | --- |
| Of three voters A dies, later B dies, and A returns. | It waited for B. | Results flowed 9.8 s after A's process was started, if A's machine was not rebooted. |
| All machines reboot, and one never returns. | It waited. `recover` failed the running runs. | `recover --destroyed` keeps the group. Results flowed 4.2 s after the command began. |
| A recovery makes a new group. | Running runs failed. | They start again, and are compared with what they had saved. |
| Every holder of a checkpoint is away. | The run waited for 90 s at least. | It waits as long as its committed work took, and 15 s at least. |
| A voter or the leader is slow. | It stayed. | A leader hands over at once, and a voter is replaced after 15 s. |
| A disk is emptied. | `settled`, with 80% of its copies missing. | Not settled, and `status` counts the files. |

The times are single trials of real processes under a run, on four cores that two test suites shared. Every result had the reference's bytes.

## Three voters stay three
We expected that not dropping the dead voter would be enough. It is not. The voter that returns is closed, and a closed replica of three needs both others to answer, since it may have forgotten an entry that only it and the silent one held.

- **The cached hard state rules that out,** at any age. It lapsed after 15 s for another reason: the cluster may have been recovered meanwhile. A voter that has kept running rules that out in turn, unless an operator has named it as destroyed, which the manual already lists as not covered.
  Two tests had asserted the wait beside a running voter. That state can't be told from the outage above, so they now assert it where no voter has kept running.
- **After a reboot there is no safe rule.** A and B may have committed while C was cut off, and A's machine may then have gone back to a snapshot. C sees the same silence as if B had died.
- **Rejected: let A stand in only beside a chosen one of the other two.** That is safe even after a reboot, but it helps in half of the cases, and can't be combined with the first rule.
- **Rejected: trust the progress note.** It goes back with a snapshot of the machine, and covers no vote.
- **Rejected: let the lapsed record count only for 15 s after the running voter last had a leader.** That adds no exposure to a false statement, but hardly anybody starts a node so soon. It would be one more condition in `HandshakeReplies.showsARunningVoter`.

**The cost.** While one of three is dead, a reboot of another now waits for the command, where the pair went on by itself. So the dead voter is still dropped after an hour, when its server would be forgotten anyway. Our first version never dropped it, and so never forgot it.

**The special cases of pairs stay,** against our hope. Two machines make a pair, and so does `remove`. `copy-keeps-the-seat-of-a-pair` is about those.

## One command
A node that starts on an empty disk already ended the wait. So the command has the surveys count the named nodes as empty disks, which is no new rule for voting. It is a part of `recover`, since the survivors may be stale as well:
the fence applies, the next leader holds clients back as after a restore, the disks' indexes are added, and deletions are suspended. That leader drops the named voters, or the next reboot would wait again.

A second command, or an option of `remove`, would have needed each of those steps again. The recovery skips its wait for an election when a voter says that only the named nodes are awaited.

The review's script for this case now gives the command. It waited 75 s for an answer before.

    -    if not c.until(bool, 75):
    +    if not c.until(bool, 10):
    +        if f"`idem cluster recover --destroyed {c.address(2)}`" not in c.error: return 1, ...
    +        code, answer, error = c.ask("cluster", "recover", "--destroyed", c.address(2), limit=30)
    +        if code != 0 or answer["new_group"]: return 1, ...
    +    if not c.until(bool, 10):

## Runs after a new group
A queued run already survived, from the file `starts`. A running one is now handed to the ledger as if it were queued, so no entry changed its meaning, and old logs replay as they did.
Its checkpoints are not used, since the surviving log may name older ones than the senders had trimmed to. A run is left failed if two disks disagree on a result, or if any log shows it as stopped.
A run whose end only the lost disks knew runs again, even if it was cancelled, unless the archive kept the cancel.

## Slow and silent voters
`WeakVoters` takes the rating's verdict, and the followers' commit indexes. A weak voter is replaced last, by the same change as any other, so the new replica has caught up before the old one goes.
A node whose replica trailed passes the test of speed, so it ranks as one that has failed an offer, or it would be the next spare. One silent voter of five gets 15 s, and two get none.
The leader looked at its voters every 20 ms, which took 11% of its CPU among 1,000 simulated nodes. It now looks when the roster or a replica has changed, or after 250 ms. We did not profile it again.

On six real nodes, a leader that was stopped for 45 ms in every 50 handed over 0.44 s after the rating's verdict, and had lost its replica after 21 s. No result waited for over 0.5 s.
In an earlier trial, on cores that two test suites also used, the rating gave no verdict in 100 s, so nothing was replaced.

## The wait for a checkpoint
[A shelved commit](shelving-a-commit.md) has since replaced this wait.

Waiting for as long as the work took costs at most twice the best choice. The floor of 15 s is for a cut or a pause of seconds, and because only committed work is counted.
The simulator excused a fresh start only after 85 s. It now follows the same rule, less 5 s.

## Settled
A file counted as short only below a majority. Counting every file below the target would keep a busy cluster unsettled for ever, since a result is saved before its last copy is on record. So the target counts only for a file that has lost a copy.
Files that were saved while a node was away are therefore not counted when it returns, and neither is a restored disk's loss until repair has listed that disk.

A search of 1,500 further schedules of `GroupSchedulesTest` found no second history, and one wait: seed 157 of `inTheEndABareMajorityMayRestart`. The cluster was settled though a reopened replica had yet to get the new leader's log, and so had no cached hard state.
`settled` now waits until the leader has written to every replica. `WeakVotersTest` has the case.

## Again, with results in packs
Three real nodes without the optimizing compiler, on four busy cores, ran eight writers that saved 1,000 results a second. After each step every listed hash was right, and every result that had been listed before was still there.
The times are upper bounds from polling `status`, one trial each.

| outage | results flowed again within |
| --- | --- |
| A dies, later B dies, and A returns. | 11.4 s of A's start |
| All reboot, and one never returns. | 10.2 s of the start of the command that the error named, which took 7.7 s |
| A recovery makes a new group of one. | 61 s, of which the recovery took 31. In a first trial with five times the work for each result, and a build on the same cores, none came in 240 s. The replay alone needed over 130 s there. |
| A disk is emptied. | They never stopped. `status` counted the files down, and said `settled` after 12 s. |

## Every row, on real processes
Three to nine nodes ran a job that saved 10 to 300 results a second, on four cores that two such trials often shared. Each row is one trial. Every result had the reference's bytes, except that the slow processors' were not compared.

| outage | what happened |
| --- | --- |
| A dies, 70 s later B dies, and A returns. Each was the leader. | Results flowed 9.1 s after A's start. A's machine had not been rebooted. |
| All reboot, and one never returns: of three, and of five. All three pause for 20 s, and one dies. | Each waited, and its error named the command. That took 5.8, 18.3 and 10.6 s, and results flowed 1.8, 0 and 5.5 s after it. |
| A recovery makes a new group of one. | It took 21 s, and the run had caught up 3.7 s later. |
| Four of nine nodes die, with every holder of a checkpoint and the leader, when the run is about 28 s old. | It went back after 31 to 36 s, and saved again at 52 s, or at 49 in an earlier trial. The replay was quicker than the first pass, since its code was warm, so the wait was up to twice the replay. |
| The leader runs for 10 ms in every 100. | It handed over within 2 s, and had lost its replica after 27 s. The longest wait for a result was 3.1 s. |
| A follower with no shards does. | It was rated slow for only 4 s, and kept its replica, with which it kept up. No result waited for over 0.4 s. |
| One voter's link carries 4 Mbit/s, and it then restarts with an empty disk. | As the leader of six, it held no result up for over 0.5 s, and a spare took its place 17 s after the restart. As one of three, it had a new replica after 17 s. There was no needless election. |
| A disk is emptied. | The cluster was not settled until that disk had its files again, after 17 s. Behind the slow link it was still not settled after 50 s. |

## The proofs, read again
Two of the five arguments that a wait must stay took the stored bytes as given, where we may add to them.

| known issue | verdict |
| --- | --- |
| `old-state-folder-stops-a-new-cluster` | [Fixed](bugs/reused-state-folder-stops-a-new-cluster.md): the cluster's id says that it is newer than the note. |
| `returning-disk-still-halts-the-group` | [Fixed](bugs/second-restore-lets-a-disk-halt-the-cluster.md): the watermark has the time of its recovery. |
| `copy-keeps-the-seat-of-a-pair` | It holds. In the second history only the copy of A and the stopped B2 ever learn of the second move, so no record on A or B can differ. |
| `later-era-disk-stops-a-restored-cluster` | It holds. All that A has is from before the recovery in both histories, and R need not have heard of the saved run. |
| `grown-cluster-unreachable-without-founder` | It holds. The client's files are older than every address at which anybody listens. |

`slow-link-never-seats-a-voter` is [fixed](bugs/slow-link-never-seats-a-voter.md) too.

## What is left
All of this is reasoning.

1. **Serving by itself after a reboot, with an archive.** We had planned that a client which finds no leader would compare the survivors' logs with the witness, and have them go on if they reach it. That is not safe.
   The witness has only what some client was told. Beside a detached run it may be hours old, so two stale disks can reach it, and would drop entries on which disks have since deleted checkpoints and copies.
   Any reader may also delete its marks. So it can fence a recovery, which it does, but can't stand in for one, which reads the disks' indexes and suspends deletions. The error names that one command.
2. **A recovery whose survivors are shown to be current** still suspends deletions. Their cached hard state could spare that.
3. **`starved-voters-hold-elections`,** when all voters are starved. To a majority that has not stalled yet, a leader's first stall of 3 s is its death, so one election must stay. The later ones need not.
   Ratis reads its timeouts once. They could be made very long, with `CheckQuorum` and `LocalVoters.succeed` deciding by the present allowance. But Ratis takes its heartbeats, its loyalty to a leader and
   its retries after a split vote from the same timeouts, so we would have to write those too. [A smaller fix](bugs/starved-voters-hold-elections.md) was found later.
