# A seat that logged nothing, and one that confirmed too much

**Problem.** In the audit with seed 88106, at `6701786`, a new seat installed its snapshot and then wrote no log. Runs carried
on. After 187 s, just as the load ended, Ratis made it a voter all the same. Nothing was logged about it.

**A wrong guess.** The seat's log writer had hung, and the leader had taken a heartbeat's answer for proof that it had caught
up. But a writer's first act is to create a segment, and there was none. Nor was the seat ever sent a later snapshot, though
the leader took eleven more. So it was the leader that had fallen silent.

**Cause.** Ratis 3.3.0 has one sender for each follower, and three things go wrong in turn:

1. A sender that is reading entries when a snapshot trims them dies, with `Log entry not found`. A new seat is the likely
   victim, since it starts from the snapshot before. Ratis logs that as a warning, which we had switched off.
2. Ratis replaces a dead sender only if its seat is in the configuration. A seat that is being filled is not.
3. When next idle, the leader asks whether any sender is still behind. There is none, so it completes the change.

**Evidence.** Three voters under 16 threads of proposals were offered 1,146 seats in 70 s. Two of the senders died, both of
that exception. `NeglectedSeatTest` kills a sender on purpose, and without the fix the seat has logged nothing after 30 s. The
audit's own exception was not logged, so that it was this one is an inference. The warning is now switched on.

**No saved result was at risk,** by reading. The leader's record of that seat stayed at the snapshot, which the seat did hold, so
every commit still needed three real copies. The harm was hidden: a group that showed five voters had four, until its next election.

**Fix.** A leader that has had no sender for some seat for 3 s steps down (`Mandate`). That costs an election, and covers any
way of losing a sender. Rejected by reasoning: a sender of our own, which means copying Ratis's, and trimming less, which
only makes the race rarer. In the trial above, both leaders stepped down within 3 s, and the next offers succeeded.

## An empty log is a witness

Within those 3 s, the simulator wiped another of three voters and restarted the rest, and the group stayed down. We first took that for two
lost disks, and stopped drawing it. That was wrong. Every commit had needed both of the old voters, so the one that was left held them all,
and the empty seat could have said so. `Survey` passed over every empty log, because a founder that has been formatted again looks like one.

A seat that a leader made has a random name, and nothing makes it a second time. Its log is empty only if it was sent nothing, or if its disk is
stale, which the survey's counting allows for already. So it now counts as any short log does, and the simulator draws the case again (`SeatsTest`).

Rejected by reasoning: keeping the seat from counting until it has the log, by adding it as a listener first, or by keeping its dead sender in
Ratis's list. The first doubles the changes of configuration, and the second leans on more of Ratis's internals. Neither is needed, since
Raft is safe with a voter that is behind. A founder that was never sent the first entry still counts as lost when it restarts: its disk is, byte for
byte, one that was formatted again, and that one may have held the only other copy of an entry.

## The worse bug

Reading the follower's side showed that Ratis knows an append that is under way only by its first index. If a new leader's
entry arrives while an old leader's is being synced at that index, it is taken for a repeat. The follower confirms it, and
keeps the old entry. `SlowLogTest` showed that at the first try. The guard that had been added for the wrong guess did not
help, since it compares indices and not terms.

**This could have lost a saved result.** The new leader would count a copy that does not exist, and the follower could apply the
wrong entry. It takes a sync that outlasts an election, and a dead leader is succeeded in about 0.3 s. No audit is known to have
met it, but none had a slow disk.

`Intake` now lets one write at a time reach a seat, so each is checked against a log that has settled. It also withholds a
confirmation if the seat's term has moved on meanwhile, since Ratis writes outside the lock under which it votes. That race
was found by reading; the test shows only that the confirmation is withheld. Ratis's own queue of appends is switched off.

## The write that was overtaken

Withholding the confirmation was not enough, as a later reading found, because the write still happened. A thread that
stalls between Ratis's check and its write can wake in a later term, and replace an entry that has since been committed, or
that the seat has been elected for. `StalledAppendTest` stalls it there, and both cases failed at the first try. **This too
could have lost a saved result.** It takes one thread that stalls for a whole election while the rest of its process runs.

`Intake` now holds Ratis's own lock from the check until the log in memory has changed, which is the atomic step that Raft
assumes. The sync stays outside it. Rejected by reasoning: making votes, later leaders' heartbeats and the seat's own campaigns
wait for the write. That is three guards in place of one, and they would have waited for the disk too.
