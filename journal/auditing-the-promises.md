# An audit from outside

**Problem.** Every fault test had been written by someone who also wrote the code under it. [docs/promises.md](../docs/promises.md)
has what an independent audit then found. This page has its design, and its review of tests that were changed after failing.

**Choices.**

- *Each run has a seed of its own, which heads every result.* Blobs are named by their content, so if runs were repeated,
  a later one would put back what an earlier had lost. The price is a run on the reference for each run on the cluster.
- *That hid a bug.* Reading the ledger showed that equal runs were the dangerous case: repair counted the holders of
  both, and a reader was told of only one's. So one run in six is now a repeat.
- *Copies are counted on the disks.* A fetch succeeds while one copy is left, so clients alone can't tell two from one.
  That is how the slow scrubber showed: at about 35 small files a second, torn copies were still there after 90 s.
- *Damage falls on any file of a disk*, and not only on logs and blobs. That found the hang after a torn digest file.
- *Every voter is asked directly*, as well as through the client, which would not stay with a deposed leader.

## A seat that never filled

Seed 73101 killed a node under a second after the leader had offered it a seat. Ratis was set to give up on a silent new
seat after 3 s, yet did so after 110 s, when the last run ended. Like its look for a lost majority, that one seems to be made
only by an idle leader. Meanwhile no other seat could be replaced, so two lost ones stayed lost.

The leader now steps down when the offered seat has not served for 12 s, which calls the change off. A plain time limit
on the change was not tried, since it would also cut short a seat that is slowly catching up. The first test of this passed
without the fix, because the spare caught up before it was killed. With a longer delay on the spare, it fails after 60 s
without the fix, and passes in 19 s with it.

## Tests that had been changed after they failed

| Change | Verdict | Now |
| --- | --- | --- |
| The simulator's watchdog went from 10 minutes without a new request to 400, given any activity. | Looser: a livelock of the engine is activity. | 10 again. Only time in which the program's own loops turn is excused. |
| `RepeatabilityTest` moved to a pool. | Looser: it had found that a schedule depended on its caller's stack. | The first test is back, and each schedule has its own thread. |
| The standard faults let a late fault delay the rest. | Looser: the worse a cluster did, the fewer faults it got. | The fixed timetable is back. |
| The divergent replay is planted in `Words.setLong`, not `WordWriter.putLong`. | As strict. The one calls the other, and the assertions are the same. | Kept. |
| `FaultsTest` goes on with further seeds until eight faults have struck. | Stricter. The first seed is kept, and every run is checked. | Kept. |
| `Trials.search` looks through its 400 seeds for a planted bug's symptom, and not only at the first breach. | As strict: the same bug must show the same symptom in the same seeds. | Kept. |
| A second review of the watchdog as it was put back. | Still looser than the first: shards that were moved over and over would replay their loops, and be excused. | Excused time is forfeited when a shard starts again before a commit. [Later](the-price-of-a-loop.md), all excuses went. |
| `LedgerTest` expects the holders from before a repair as well as those after. | As exact, and right: a holder too many costs a question, and one too few can lose a result. But nothing checked any more that a repair can drop a holder. | Kept, with a test of that, and an exact list in the test of a later run. |

## A third review, of the work on speed and size

It read every change to the runtime, the fault tests and the simulator since `4d429f7`.

| Change | Verdict | Now |
| --- | --- | --- |
| The first watchdog came back, and the simulator hurried long loops. | Looser: it changed the timing of the schedules that had failed, and of some that had passed. | [Every schedule is judged at its own pace](the-price-of-a-loop.md). |
| A frame's header grew by a byte. | It disarmed a test without touching it. The audit's greeting without a certificate fell a byte short, so no node could have answered. | The greeting is whole, with bytes to spare. |
| Plans and small packs came to be deflated. | That disarmed another: the audit knew an initial state by the names in it. | It inflates them first. |
| `DiskUseTest` deals further faults until enough have cost a recovery. | As strict: the first ten are the same, and so is every bound. | Kept. |
| `Storage.wasDropped` counts only drops by a layer's holders. | As strict: nobody asks another disk. | Kept. |
| "Dropped too soon" is planted in `Views`. | As strict: the same symptom, in the same seeds. | Kept. |
| `MembershipTest`, `RunsTest`, `FailureDetectorTest`, `BlobStoreTest`, `ImageTest`, `bench`'s faults | Moved code, new cases and tighter bounds. No wait or limit grew. | Kept. |

**A run that failed for nothing.** A node's shards share one blob an epoch, and any of them could cancel it. The host tells
them of a new epoch one by one, so a worker that woke at once could cancel before the next shard had been told, which
took that for a disk's failure. An audit of 39 faults had passed with this bug, and the simulator could not meet it, since
no worker ran in the middle of a handler. Reading found it. With a worker that does, `EagerWorkersTest` failed every time.

**The check.** None of 59 new programs got past it with a result that varied: each was refused, or gave the same bytes
in two JVMs with other hashes, JIT tiers, locales and zones. Two more served requests on top of deep frames, with waits,
failures and a halt, through 400 schedules each. The halt's line went missing in half of them, but only because that JVM
lacked `-XX:-OmitStackTraceInFastThrow`. The launcher sets it; the instructions for users' own tests now do too.

**Routed frames** are read only after the greeting, so a stranger gets no further with them, and a client is cut off.

## A fourth review

It found the cause of [a seat that logged nothing](a-seat-that-logged-nothing.md), which the third had left open, and a
worse bug beside it. It also judged three changed tests.

| Change | Verdict | Now |
| --- | --- | --- |
| `LongMethod` excuses a stuck schedule of `fanout`. | The watchdog and the schedules' timing are those of `9276028`, and that test was wrong where a right engine needs over 10 minutes. But the excuse was looser than it had to be: it did not look at those 10 minutes. | [It accounts for the whole silence](the-price-of-a-loop.md). The six slow seeds pass, and the planted bug fails. |
| `DiskUseTest` deals further faults until enough have cost a recovery. | As strict on disk use, but it asked for six recoveries in 20 faults, not in 10, and never checked its reason: that some victims run no shard. | The ten faults are back, and cost seven. Each must cost one recovery if its victim ran a shard, and otherwise none. |
| `BundlerTest` expects a shared blob to be given up when its last layer is, not its first. | Stricter. The old assertion demanded the bug. The new one still demands the cancellation, and that the neighbour is unharmed until then. | Kept. |

## A fifth review

Before it, `RoutingTest`'s bound on a corner's queue had failed on two busy cores, because it charged the corner for all that had been
sent. In one such failure 1.8 of 5.4 GB had not left the sender, and the corner's connection had timed out, which emptied its queue.
The sender now stays only a little ahead, the queues are sized for a heap of 768 MiB, and the bound is an eighth of that, not a sixth.
The review compared every test modified between `11b5d4d` and `89442d5`:

| Test | Verdict |
| --- | --- |
| `SchedulesTest`, the watchdog | As strict as at first: the same patience, conditions, seeds and counts, and no excuse. |
| `LongMethodTest`, `PlantedBugsTest` | Stricter. The same six seeds pass unhurried, and a loop that is half as fast is caught. |
| `RoutingTest` | Stricter on the corner: it catches a planted share of 80%, which is under the old bound. But it no longer saw the real heap, and queues 2.5 times too large passed. `TransportTest` now allows a fifth of the heap, not half, and catches those. |
| `SlowLogTest`, `BundlerTest` | The same calls, waits and assertions. |
| `FailureDetectorTest`, `MembershipTest`, `RatisReplicaTest`, `BlobStoreTest` | Cases were only added. |
| `ReporterTest`, `CadenceTest` | Not fault tests, and their rules changed. `EndingTest` took over the findings. The replay's bound is tighter, but checkpoints may now take over half of the time if they hardly stall the run. |

## A sixth review

It read the fifth's fixes to `Intake`, `FetchWindow` and the wait for a checkpoint, and the changes to `Rota` and `Placement`,
and found no way to lose data, answer wrongly or hang. It aimed two programs and three faults at them: `Harvest`, whose
futures mislead the rota about phases; `Vaults`, whose states take many pieces to fetch; and nodes that die on their return,
pause in waves, or recover behind slow links. It judged the fifth's change to `TransportTest` stricter: with a peer's queue
planted at a quarter of the heap, the old test passes and the new one fails.

### Breaks that were found one by one

The first audit of 50 nodes with a third of their links cut (seed 517004) ran out of time. A ring program has one request under
way at a time, and every pair on its way needed a second or two of silence to doubt its own path. Those waits added up.

Now both ends of a detour try up to 64 idle paths, and the ends of any that prove broken do the same. Two other ways were
weighed by reasoning only. Less patience would also change paths under overload. Trying every peer would cost a million
frames among 1,000 nodes. These are single runs, with a load of 45 to 60 on 32 cores, and a build beside the second:

| The ring's run, of 144 results | The first result after the fault | The fourth | Results after 95 s |
| --- | --- | --- | --- |
| Before | 58 s | 59 s | 68 |
| With the trials | 21 s | 36 s | 116 |
| With the trials, and only brief cuts of a few links | about 7 s | about 8 s | 136 after about 77 s |

So the audit of that seed still failed: five runs on 50 processes left this machine too little for the 90 s. The limit and the
workload were left as they were. Why the first lap still takes 36 s was not established.

### Tests changed around the sixth review

**`TransportTest`** now demands that a
peer's queue be full after a fifth of the heap, not half. That is stricter: a planted limit of a quarter fails it, and passed before.

**`RoutingTest`**'s case for `42831eb` was wrong: it took a peer's change of path for the sender's own, and so lost its message in 3 of 314
runs. For a while it was allowed to send again, which was looser. It again demands delivery at the first try, but first waits 4 to 12 s for the paths to
settle. The reviewer found that as strict on delivery and looser on timing, and accepted it if the wait was bounded, as it now is. It fails if idle paths are never tried.

## A seventh review

It read every change to the runtime from `c707300` to `eb3084d`, and [found five bugs](#bugs-found-earlier). The worst was
reproduced in the simulator, where 80 MiB of empty tables huddled under a limit of 16. The other four rest on reasoning.

Huddling had also weakened two checks without touching them. No random schedule has the 16 machines that it needs, so
`RareSchedulesTest` now draws such schedules, and others in which batches are stored apart from a large image. And among 20 nodes or more, chance
seldom strikes the one that matters, so the audit has `--aim`, and says how many runs it saw on one node. `Granaries` tempts a
huddle with tiny checkpoints of a large state.

Older tests changed only to pass new arguments. A new case of `HuddleTest`, that allocation calls for checkpoints, gave way to
`BacklogTest`. That is more exact but leaves out the host, which only `Granaries` now tries.

**Three audits ran out of time.** Running five at once beside the simulator was a mistake: the load was 150 on 32 cores, and a ring
waits for the scheduler at every hop. These are the slowest ring's results in each 10 s of the cut:

| Seed | The cut | Results in each 10 s | Saved when time was up |
| --- | --- | --- | --- |
| 730101 | one link | 8, 12, 12, 12, 12, 24, 24, 30, 24 | about 160 of 216 |
| 730102 | a third of the spares' links | 6, 6, 6, 6, 4, 2, 7, 11, 6 | 54 of 234 |
| 730104 | one link | 1, 1, 2, 2, 2, 2, 1, 3, 1 | 16 of 19 |

None stalled, and the first doubled its pace under the same cut, about when another audit ended. But `c707300` was not run under that load, so
a slowdown of the runtime is not ruled out. The seeds were not run again. Seed 730107 was added because 730104 had aimed no fault.

The runtime's author then timed that ring without any fault, at scale 8, on 7 one-core nodes, with the two commits in turn. So such a load alone makes it 15 times as slow, and the
two commits are level. That explains the failures, but does not undo them.

| | `c707300` | `eb3084d` |
| --- | --- | --- |
| a quiet machine | 3.8, 1.4, 1.4 | 3.6, 1.4, 1.4 |
| beside 100 busy loops | 20.5, 21.2 | 21.1, 19.6 |

Seed 517004's ring was seen on one node 11 s after the cut, and had all 144 results within a minute of it.

## An eighth review

One reviewer read the change that lets a node withdraw from a huddle, [found three holes](huddles.md#chosen-dont-spread-it), and wrote `Sluices`. Another audited `1fbad2b`, and read everything since `eb3084d`.

Since [a light run now waits less](light-beside-heavy.md), the sitting in which three seeds had failed was repeated once, as it was. The load was 110 to 126. **The same three failed again.**

| Seed | The ring, and its scale | Results in each 10 s of the cut | Once it had healed | Ended too late by |
| --- | --- | --- | --- | --- |
| 730101 | `Carousel`, 36 | 6 to 18 | 20, and 66 as the load fell | 22 s |
| 730102 | `Carousel`, 39 | 6 | 8 to 30 | 100 s |
| 730104 | two `Granaries`, 19 and 23 | 1 to 2 | 1 to 3 | 28 and 70 s |

None stalled. The auditor blames mainly the test, whose fixed 90 s then measure how fast a starved machine is, and in 730102 the system too, since detours made that ring two or three times as slow.
We looked for a replacement that would be as strict, and found none: any limit that allows for the load is looser for the audits that load the machine themselves. So the test stays, and so do the failures.
What is untried is huddling on 12 nodes, and compiling sooner: in 730104 each node sees only about a thousand hops, so by reasoning much of its code is never optimised.

**Tests.** None is less strict. `HuddleTest` has again the six sizes and 6,000 steps that were cut before it first landed, beside its shorter cases. Two of its new cases first failed because their run ended before
it was spread; they now restart the leader to bring that about, which the auditor judged sound. They caught five planted bugs. They would not notice if a shard's own lack of memory were taken for another failure, and no test shows
that a slice is really cut short.

## A ninth review

[Lining up rings, and huddling from seven nodes,](processions.md) was meant to mend those three failures, and did. A reviewer read it, and three auditors followed one another, since each of the first two found something that had to be fixed.

| Commit | The overloaded sitting | Lasting cuts cleared in, for 730101, 730102 and 730104 | What else was found |
| --- | --- | --- | --- |
| `a03fe60` | all five held, at loads of up to 124 | 31 and 27 s; 52 and 19; 66 and 10 | A lined-up ring that floods failed, where `1fbad2b` finished it. |
| `57fca26` | all five held, at 107 to 120 | 47 and 30; 52 and 20; 81 and 48 | The fix could fail a sound run during an outage, and let one object fill every node. |
| `aa975df` | not repeated | | Four nodes that fill at once fail a run that `57fca26` finished. That is left. |

Every one of these was found by a probe that the auditor wrote after reading the change, and none by the audit's usual programs. `Caravans` and `Monsoon` came from them.

**Tests.** `aRunThatHuddlesKeepsEveryPromise` failed on the new runtime, with no promise broken. It demands that more than 6 huddles be broken up in its 12 schedules, and got 6, where it had got 7: in one schedule the run now huddled
0.2 s sooner, and escaped a fault. The reviewer showed that the old code fails that count too, in two of four blocks of seeds. The test now runs those same schedules and 12 of a longer ring, and demands more than 12; it gets 17. The reviewer and the first auditor both judged that as strict, though the
shorter ring has lost its own floor, and the count is still fragile under `-Didem.skip`. `HuddleTest` compares its speed with 6 nodes in place of 15, which can now huddle, and demands a factor of four in place of three.

## Tests changed with lending, shortcuts and successors

An independent review read every change to a test, a simulator or a fault harness since `8451c7b`. No restored test showed a wrong result or a stuck run.

| Change | Verdict |
| --- | --- |
| Scripted schedules took no shortcuts, since three tests had failed with them | Weaker. `GatheringTest` and the slowest loop now take them, and pass. `RareSchedulesTest` broke no promise with them, but two of its counts fell to 8, where it demands 13; it has a case with them now. The other scripts still take none; those of recovery, memory, interims and lending passed with them once. |
| `TasksTest` stalled a node only with lending off | Weaker. It does both now. With shortcuts on as well it would fail: the stall of 750 ms then costs 490, and the run ends after 4.12 s, against 3.96 s without lending. There the placer gathers the run on the stalled node as that resumes, which moves the shard with the tasks; without shortcuts it gathers where that shard is. That the move loses the work done ahead is only reasoning. |
| `HealthTest` overloaded only the spares of a cluster that had grown twentyfold | Weaker. It overloads the voters too, and demands that nobody is evicted. In one of seven seeds they held elections, which is left. |
| `VoteFileTest` read a vote only after its seat had closed; `LargeStateTest` had fewer schedules; `rally` and `arbiter` had left the random schedules | Weaker, and restored. |
| `RareSchedulesTest` has a longer ring and further seeds | As strict: every former schedule still runs, and as many rare faults are demanded. The two shorter rings alone now give 7 and 4 of the 13. |
| The deposed leader's bug has a schedule of its own | As strict. The random search also still finds it, at seed 64. |
| The watchdogs count finished tasks | As strict for a program without tasks. One that finished tasks for ever would hang its test, and not pass it. |
| `SweepTest` draws its 8 trials from a seed | As strict in one run, but runs no longer add up to the whole sweep. Run that after a change to what a node writes. |
| The cut on separate machines takes a minority of the present voters, and its victims keep each other | Milder than before, and now as the standard says. A seed also draws other victims, so times from before are not like for like. |

## Bugs found earlier

All are fixed.

| Broke | What happened | Found by | Held by |
| --- | --- | --- | --- |
| P2 | When two runs published equal bytes, repair counted the holders of both, but a reader was told only of its own run's. A saved result could be reported gone, and a drain could wait for ever. | reading | `SavedCopiesTest` |
| P2 | A follower that was still syncing an old leader's entry [confirmed a new leader's](a-seat-that-logged-nothing.md#the-worse-bug) at the same index, and kept the old one. That could have lost a saved result. | reading | `SlowLogTest` |
| P2 | An append that stalled between Ratis's check and its write could replace an entry that had since been committed. | reading | `StalledAppendTest` |
| P2 | A record of an old repair hid the copies that a later run made of the same bytes. | reading | `LedgerTest` |
| Drains | A drain trusted the recorded holders, so it could return with one copy on the nodes that stay. | reading | `SavedCopiesTest` |
| Repair | Torn copies went unnoticed for over 90 s, since a restarted node checked its disk slowly, and always in the same order. | seed 2 | that audit only |
| Drains | Repair waited for a commit after each copy, so with a slow log a drain outlasted 90 s. | seed 90203 | `RepairerTest` |
| A voter | Ratis let a call that named no previous entry commit entry 0 unseen. A seat that held a deposed first leader's entry then refused the real one for good. | reading | `FirstEntryTest` |
| Repair | With slow holders, 32 copies shared a narrow window piece by piece, and all timed out before any was whole. | reading | `RepairerTest` |
| Only time | Any fetch on a node, even another run's or that of a corrupt copy, renewed the wait for a checkpoint that was out of reach. | reading | `BlobStoreTest` |
| Only time | Each pair found its way round a broken link alone, so a chain of requests waited for one after another. | seed 517004 | `RoutingTest` |
| Only time | With a torn digest beside any snapshot, Ratis ignored all of them. That voter could win an election with an empty ledger, and the cluster then hung. | seeds 2 and 3 | `UntrustedDisksTest` |
| Only time | A busy leader never stepped down when most of its followers restarted, and they could elect nobody else. The cluster hung. | seed 2 | `MembershipTest` |
| Only time | When a node died just after taking a seat, a busy leader waited for that seat, and replaced no other. The group ran on three of five seats for 110 s, until its runs ended. | seed 73101 | `MembershipTest` |
| Only time | With that fix, a sole spare that kept losing its seat cost a busy group its leader every 13 s. | reading | `MembershipTest` |
| A voter | The leader's sender to a new seat died, and Ratis [made that seat a voter](a-seat-that-logged-nothing.md) that was sent nothing. No result was at risk, but five voters were really four. | seed 88106 | `NeglectedSeatTest` |
| Nothing | A seat that Ratis was closing by itself was opened again too soon, and Ratis logged `OverlappingFileLockException`. | separate machines | `RatisReplicaTest` |
| P5 | When an epoch was abandoned, the first shard to hear of it cancelled a blob that it shared, and a neighbour could then fail the run. | reading, and a run on 1,000 nodes | `EagerWorkersTest` |
| Malformed bytes | A routed frame that named a stop twice went round for ever. Only a holder of the credentials could send one. | reading | `AdmissionTest` |
| P1, in theory | Builds of different sources accepted each other, and a run carried on after its cluster restarted on another build. | reading | `BuildTest`, `RunsTest` |
| A run | A run was judged small by its checkpoints, which store zeros and repeats for nothing. One with large, empty arrays would huddle, and could run that node out of memory. | reading | `HuddleTest` |
| Only time | Running out of memory once, in the loop that ticks a node's runs, would have ended all their ticks. | reading | nothing |
| Only time | A node's pause was charged to the run that had the core, which then got no core for as long again, or longer. | reading | nothing |
| Only time | All runs of one program huddled on the same node. | reading | nothing |
| Only time | Young garbage counted towards a full collection, so a node with many cores would have made little else. | reading | nothing |
| A run | A huddled run whose objects each took much of a heap at once filled its node and failed, though the cluster had room. | reading | `HuddleTest`, `--programs SUDDEN` |
| A run | The node allocated before it had recorded its withdrawal. If that failed too, the run hung. | reading | nothing |
| A run | A node that filled up while the run was being spread again still failed it. | reading | `HuddleTest` |
| A run | So did a lack of memory that came wrapped in another error. | reading | nothing |

These came with [the lining up of rings](processions.md), and were fixed before `aa975df`.

| Broke | What happened | Held by |
| --- | --- | --- |
| A run | Neighbours that had been put on one node grew at once and filled it, though they had room apart. | `OutOfMemoryTest`, `--programs FLOODED` |
| A run | Once three voters had withdrawn from a run, it failed if the other nodes were down at the same time. | `OutOfMemoryTest` |
| Other runs | An object that fitted nowhere filled every node in turn, and the error did not name it. | `OutOfMemoryTest` |
| Only time | Busy neighbours were put on one node, and idle ones were moved for nothing. | `ChainTest` |
| Only time | A run on a lone node was taken for a huddle when the cluster grew, and all its shards were restarted. | `ChainTest` |

## Earlier audits

All were on one busy 32-core machine. [docs/promises.md](../docs/promises.md#verdicts) has the latest. "Grid" is
`--nodes 12 --direct-up-to 0`. For "slow log", a preloaded library, which is not in this repository, held up one sync in 16 of
the control group's log for up to a second.

| Commit | Options | Faults | Runs | Results | Verdict |
| --- | --- | --- | --- | --- | --- |
| `6fd59fa` | `--seed 1 --minutes 5` | 23 | 83 | 9,714 | all held |
| `a12687c` | `--seed 2 --minutes 5` | 9 | 55 | 7,050 | slow repair |
| `48f10f9` | `--seed 2 --minutes 5` | 24 | 35 | | hung: a torn digest |
| `48f10f9` | `--seed 3 --nodes 3 --runs 2`, with clock jumps | 18 | 25 | | hung: a torn digest |
| `6b3faf8` | `--seed 3 --nodes 3 --runs 2`, with clock jumps | 32 | 82 | 9,161 | all held |
| `6b3faf8` | `--seed 2 --minutes 5` | 21 | 36 | 4,298 | hung: a deserted leader |
| `babe35c` | `--seed 2 --minutes 5` | 34 | 36 | 4,380 | all held |
| `babe35c` | `--seed 4 --nodes 3 --runs 2 --faults 'restart\|kill\|cut\|pause'` | 27 | 19 | 1,471 | all held |
| `b3966fe` | `--seed 73101` | 12 | 60 | 6,059 | lost seats were not replaced |
| `b3966fe` | `--seed 73102`, with clock jumps | 23 | 31 | 2,820 | all held |
| `d3acd1d` | `--seed 73101` | 23 | 44 | 4,061 | all held |
| `d3acd1d` | `--seed 73103 --faults 'kill\|restart-majority'` | 34 | 15 | 2,142 | all held |
| `d3acd1d` | `--seed 73104`, with clock jumps | 27 | 27 | 2,852 | all held |
| `59055ec`, before a rebase | `--seed 88101`, grid | 39 | 59 | 5,277 | all held |
| `c19cd32` | `--seed 88102`, grid | 39 | 78 | 9,284 | all held |
| `5c48003` | `--seed 88103 --scale 40 --faults 'cut\|kill\|pause\|resets'`, grid | 7 | 25 | 5,705 | a run outlasted 90 s of a cut |
| `e987893` | `--seed 88104 --faults 'cut\|kill\|pause\|resets'`, grid | 29 | 60 | 7,435 | all held |
| `6c139a8` | `--seed 88105` | 45 | 77 | 8,480 | all held |
| `6701786` | `--seed 88106`, grid | 26 | 107 | 13,784 | a new seat took three minutes to fill |
| `e9929f2` | `--seed 88108 --minutes 2 --faults 'disk-(empty\|old\|torn)\|kill\|restart'` | 16 | 52 | 5,793 | all held |
| `07f8e80` | `--seed 88106 --minutes 6`, grid | 39 | 92 | 11,255 | all held |
| `07f8e80` | `--seed 90201 --minutes 6 --faults 'disk-(empty\|old\|torn)\|kill\|restart\|pause'` | 41 | 70 | 8,957 | all held |
| `b53e655` | `--seed 90202 --faults 'kill\|pause\|cut-(one\|both)\|restart-majority'`, slow log | 40 | 54 | 6,886 | all held |
| `b53e655` | `--seed 90203`, slow log | 17 | 105 | 13,748 | a drain outlasted 90 s |
| `7ab29ff` | `--seed 90301 --minutes 6` | 45 | 66 | 4,733 | all held |
| `7ab29ff` | `--seed 90302 --minutes 6`, grid | 37 | 58 | 6,210 | all held |
| `7ab29ff` | `--seed 90303 --minutes 6`, with clock jumps | 37 | 67 | 7,389 | all held |
| `9c384cc` | `--seed 90401 --minutes 6` | 42 | 76 | 7,485 | all held |
| `9c384cc` | `--seed 90402 --minutes 5`, grid | 33 | 52 | 4,810 | all held |
| `9c384cc` | `--seed 88106 --minutes 6`, grid | 33 | 47 | 5,338 | all held |
| `9c384cc` | `--seed 90403 --minutes 5`, with clock jumps | 28 | 53 | 4,775 | all held |
| `9c384cc` | `--seed 90203`, slow log | 17 | 36 | 3,665 | all held |
| `9c384cc` | `--seed 90404 --minutes 5 --faults 'drain\|disk-empty$'`, slow log | 31 | 53 | 5,934 | all held |
| `75b8486` | `--seed 91701 --minutes 3` | 24 | 47 | 4,523 | all held |
| `75b8486` | `--seed 91702 --minutes 3`, grid | 22 | 39 | 4,750 | all held |
| `1ad9e59` | `--seed 938253 --minutes 2` | 15 | 42 | 6,201 | all held |
| `e78474e` | `--seed 948771 --minutes 2`, grid | 18 | 27 | 3,536 | all held |
| `e12fc3a`, with a lighter `Harvest` | `--seed 517001 --minutes 3 --faults 'on-return\|slow-links\|waves\|^kill$'` | 16 | 58 | 6,030 | all held |
| `e12fc3a` | `--seed 517002 --minutes 2.5 --faults 'disk-(full\|corrupt\|old$)\|lose\|drain'` | 20 | 67 | 5,119 | all held |
| `e12fc3a` | `--seed 517003 --minutes 1.3 --nodes 50 --faults 'return\|waves\|slow-links\|restart-all$\|many'` | 6 | 19 | 883 | all held |
| `e12fc3a` | `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 1 | 23 | 2,500 | a run outlasted 90 s of a cut |
| `42831eb` | `--seed 626535 --minutes 5.5` | 32 | 43 | 3,617 | all held |
| `42831eb` | `--seed 626536 --minutes 5.5`, grid | 33 | 44 | 3,432 | all held |
| `42831eb` | `--seed 626537 --minutes 5.5 --faults 'clock\|kill\|pause\|restart\|disk-(old\|empty)$\|cut-(one\|both)'`, with clock jumps | 32 | 46 | 3,623 | all held |
| `42831eb` | `--seed 626538 --minutes 6 --nodes 50` | 20 | 36 | 2,332 | all held |
| `42831eb` | `--seed 626539 --minutes 4 --nodes 5 --scale 50 --faults 'kill\|pause\|resets\|lose-check\|drain'` | 24 | 18 | 4,157 | all held |
| `42831eb` | `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 1 | 27 | 2,927 | a run outlasted 90 s of a cut |
| `eb3084d` | `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 2 | 27 | 2,783 | all held |
| `eb3084d` | `--seed 730101 --minutes 3.5` | 10 | 24 | 1,418 | a run outlasted 90 s of a cut |
| `eb3084d` | `--seed 730102 --minutes 3.5 --nodes 12 --direct-up-to 0` | 2 | 9 | 762 | a run outlasted 90 s of a cut |
| `eb3084d` | `--seed 730103 --minutes 3.5 --faults 'clock\|kill\|pause\|restart\|disk-(old\|empty)$\|cut-(one\|both)'`, under libfaketime (three jumps) | 18 | 14 | 981 | all held |
| `eb3084d` | `--seed 730104 --minutes 3.5 --nodes 20 --programs LIGHT --aim` | 2 | 4 | 460 | a run outlasted 90 s of a cut |
| `eb3084d` | `--seed 730105 --minutes 3.5 --nodes 20 --aim` | 12 | 5 | 963 | all held |
| `eb3084d` | `--seed 730106 --minutes 4 --nodes 50` | 13 | 27 | 1,443 | all held |
| `eb3084d` | `--seed 730107 --minutes 3 --nodes 17 --runs 2 --scale 12 --programs LIGHT --aim --faults 'kill\|pause\|cut-(one\|both)\|disk-empty$\|drain'` | 17 | 8 | 444 | all held |
| `eb3084d` | `--seed 864201 --minutes 4` | 25 | 54 | 4,794 | all held, run by the runtime's author |
| `eb3084d` | `--seed 864202 --minutes 4 --nodes 12 --direct-up-to 0` | 30 | 44 | 3,693 | all held, run by the runtime's author |
| `1fbad2b` | `--seed 730101 --minutes 3.5` | 10 | 19 | 988 | a run outlasted 90 s of a cut |
| `1fbad2b` | `--seed 730102 --minutes 3.5 --nodes 12 --direct-up-to 0` | 2 | 10 | 779 | a run outlasted 90 s of a cut |
| `1fbad2b` | `--seed 730103 --minutes 3.5 --faults 'clock\|kill\|pause\|restart\|disk-(old\|empty)$\|cut-(one\|both)'`, under libfaketime (dealt once) | 17 | 14 | 976 | all held |
| `1fbad2b` | `--seed 730104 --minutes 3.5 --nodes 20 --programs LIGHT --aim` | 2 | 4 | 460 | a run outlasted 90 s of a cut |
| `1fbad2b` | `--seed 730105 --minutes 3.5 --nodes 20 --aim` | 14 | 11 | 1,708 | all held |
| `1fbad2b` | `--seed 951301 --minutes 4` | 20 | 69 | 5,931 | all held |
| `1fbad2b` | `--seed 951302 --minutes 4 --nodes 12 --direct-up-to 0` | 26 | 46 | 3,493 | all held |
| `1fbad2b` | `--seed 951303 --minutes 4 --nodes 20 --runs 1 --programs SUDDEN --faults '^kill$\|^pause$'` | 51 | 9 | 403 | all held |
| `1fbad2b` | `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 2 | 39 | 3,801 | all held |
| `1fbad2b` | `--seed 951304 --minutes 3 --nodes 50` | 16 | 24 | 2,181 | all held |
| `a03fe60` | `--seed 730101 --minutes 3.5` | 18 | 40 | 2,965 | all held |
| `a03fe60` | `--seed 730102 --minutes 3.5 --nodes 12 --direct-up-to 0` | 16 | 42 | 2,994 | all held |
| `a03fe60` | `--seed 730103 --minutes 3.5 --faults 'clock\|kill\|pause\|restart\|disk-(old\|empty)$\|cut-(one\|both)'`, under libfaketime | 22 | 32 | 1,974 | all held |
| `a03fe60` | `--seed 730104 --minutes 3.5 --nodes 20 --programs LIGHT --aim` | 12 | 10 | 1,204 | all held |
| `a03fe60` | `--seed 730105 --minutes 3.5 --nodes 20 --aim` | 15 | 15 | 2,015 | all held |
| `a03fe60` | `--seed 864201 --minutes 3.5 --programs SPREAD --faults lasting` | 8 | 37 | 2,600 | all held |
| `a03fe60` | `--seed 864202 --minutes 3.5 --nodes 12 --direct-up-to 0 --programs SPREAD --faults lasting` | 9 | 36 | 2,380 | all held |
| `a03fe60` | `--seed 864203 --minutes 4 --nodes 6` | 24 | 75 | 6,582 | all held |
| `a03fe60` | `--seed 864204 --minutes 4 --aim` | 17 | 77 | 5,898 | all held |
| `a03fe60` | `--seed 864205 --minutes 3.5 --nodes 14 --runs 1 --programs SUDDEN --faults '^kill$\|^pause$'` | 42 | 7 | 268 | all held |
| `a03fe60` | `--seed 864206 --minutes 3.5 --nodes 50` | 19 | 49 | 3,691 | all held |
| `a03fe60` | `--seed 864207 --minutes 4 --programs SPREAD` | 22 | 29 | 1,556 | all held |
| `a03fe60` | `--seed 864208 --minutes 4 --nodes 12 --direct-up-to 0 --programs SPREAD` | 29 | 20 | 1,496 | all held |
| `a03fe60` | `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 2 | 32 | 3,194 | all held |

No byte was wrong or lost in any. The seeds from 90201 to 90303, and the first repeat of 88106, were the fourth review's. At `b53e655`, 24,000 new simulated
schedules kept every promise, with four of `fanout`'s excused as slow.

Seed 90203's drain needed some 7,500 copies. They were made steadily, about 80 a second, and the last came after 95 s. Repair
allowed 32 at once, and each held its turn until its new holder had been committed, so the slow log set the pace. A copy now
gives up its turn when it is made, and up to 256 may be under way or waiting to be recorded.

The other seeds from 88101 on were the third review's, all but 88108 with `--minutes 6`.
Seed 88103's run was only long, on a starved machine: it saved 3.2 results a second before the cut and 2.9 during it.
Seed 88106's was [a real fault](a-seat-that-logged-nothing.md). In 88105 and 88106 the loss of
the initial state destroyed too little, since plans had come to be deflated; mended, it was dealt 8 times with seed 88107, and all held. 9,000 new simulated schedules passed: 6,000 at
`349c92c` and 3,000 at `6701786`.

Seeds 73101 to 73104 were the second review's. The timing that broke `b3966fe` did not recur at `d3acd1d`, so the
evidence for that fix is its test, which fails without it. At `b3966fe`, whose engine is the same, 10,000 new
[simulated schedules](../docs/simulator.md) also passed: 250 each of the 8 examples and of tangles 7300 to 7331.

The audits from `75b8486` to `e78474e` were run by the authors of those changes. The first makes a seat confirm nothing after a
failed write to its log; `SlowLogTest` injects an exception for that, and not a real failed truncation. A seed does not fix
timing, so the evidence for the fixes that seeds 88106 and 90203 led to is their tests, which fail without them.

At `75b8486`, 30,000 new schedules dealt 227,759 faults and broke no promise of safety: 2,000 for each of the 8 examples and 250
for each of tangles 9200 to 9255, with seeds counting up from 90,400,000. Ten of `fanout`'s outlasted the watchdog, which led to
[a fix in the engine](the-price-of-a-loop.md). At `e78474e`, 4,400 more passed (`-Didem.skip=12541 -Didem.schedules=200`).

Just before `42831eb`, 30 new programs tried to be nondeterministic: 19 were refused, one was stopped when it tried to catch a stack
overflow, and ten gave the same bytes in two unlike JVMs and on a node.

### At `aa975df` and `57fca26`

The audited commit was **`aa975df`**, and the auditor had written none of its code. Each audit ran once, on one 32-core machine, three at a time and beside the test suite.
**Every promise held in all of them,** but a probe in the simulator found [one way to fail a run needlessly](#a-ninth-review).

| Options of `scripts/audit` | Faults | Runs | Seen on one node | Seen lined up | Recoveries | Results |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 986401 --minutes 2` | 15 | 16 | 6 | 0 | 36 | 842 |
| `--seed 986402 --minutes 2 --nodes 12 --direct-up-to 0 --programs SPREAD` | 11 | 13 | 0 | 10 | 44 | 652 |
| `--seed 986403 --minutes 2 --nodes 6` | 14 | 41 | 0 | 0 | 25 | 3,224 |
| `--seed 986404 --minutes 2 --nodes 12 --runs 1 --programs FLOODED --faults '^kill$\|^pause$'` | 23 | 2 | 0 | 2 | 24 | 208 |
| `--seed 986405 --minutes 2 --nodes 20 --runs 1 --programs SUDDEN --faults '^kill$\|^pause$'` | 23 | 2 | 2 | 1 | 21 | 109 |
| `--seed 986406 --minutes 2 --nodes 20 --aim` | 8 | 37 | 9 | 0 | 18 | 2,203 |
| `--seed 986407 --minutes 2 --nodes 50` | 15 | 19 | 5 | 0 | 40 | 1,278 |

No byte was wrong or lost through these 109 faults. Of the 130 runs, 113 finished, 12 were cancelled on purpose, and 5 stopped with an error because their
program had been destroyed, as P5 requires.

Another auditor had just audited **`57fca26`**, whose runtime differs only in when a run that keeps filling nodes is failed. **Every promise held there too,** through 198 faults and 234 runs.
The first five ran together and beside the simulator, at a load of 107 to 120.

| Options of `scripts/audit` | Faults | Runs | Seen on one node | Seen lined up | Recoveries | Results |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 730101 --minutes 3.5` | 16 | 30 | 13 | 0 | 44 | 2,252 |
| `--seed 730102 --minutes 3.5 --nodes 12 --direct-up-to 0` | 16 | 36 | 20 | 0 | 39 | 2,132 |
| `--seed 730103 --minutes 3.5 --faults 'clock\|kill\|pause\|restart\|disk-(old\|empty)$\|cut-(one\|both)'`, under libfaketime | 20 | 20 | 6 | 0 | 66 | 1,444 |
| `--seed 730104 --minutes 3.5 --nodes 20 --programs LIGHT --aim` | 10 | 11 | 6 | 0 | 17 | 1,344 |
| `--seed 730105 --minutes 3.5 --nodes 20 --aim` | 14 | 20 | 8 | 0 | 52 | 2,442 |
| `--seed 975301 --minutes 2.5 --programs SPREAD` | 16 | 8 | 0 | 8 | 53 | 408 |
| `--seed 975302 --minutes 2.5 --nodes 12 --direct-up-to 0 --programs SPREAD` | 15 | 10 | 0 | 10 | 45 | 628 |
| `--seed 975303 --minutes 2.5 --nodes 6` | 16 | 30 | 0 | 0 | 35 | 3,992 |
| `--seed 975304 --minutes 2.5 --nodes 20 --runs 1 --programs SUDDEN --faults '^kill$\|^pause$'` | 32 | 5 | 4 | 0 | 26 | 247 |
| `--seed 975305 --minutes 2.5 --nodes 50` | 11 | 24 | 13 | 0 | 43 | 1,456 |
| `--seed 975306 --minutes 2.5 --nodes 12 --runs 1 --programs FLOODED --faults '^kill$\|^pause$'` | 30 | 2 | 0 | 2 | 33 | 408 |
| `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 2 | 38 | 20 | 0 | 0 | 3,693 |

**Seeds 730101, 730102 and 730104 had failed twice, on time alone,** in that same overloaded sitting: a ring did not end within 90 s while links stayed cut. [Two changes to placement](processions.md) mended that, and no limit was changed.
Their lasting cuts now cleared in 20 to 81 s, so there is little to spare. The rings of the first two, and of 517004, now huddle, and then need no link between shards. So those seeds say little about
detours; `--programs SPREAD` and `--nodes 6` keep runs spread.

**In the simulator**, `aa975df` kept every promise in 4,400 new schedules (`SchedulesTest` with `-Didem.skip=71003 -Didem.schedules=200`). `57fca26` did in 22,800 (`SchedulesTest` with `-Didem.skip=92417 -Didem.schedules=1000`, and
`RareSchedulesTest` with `-Didem.skip=23700 -Didem.schedules=200`).

**By hand**, at `eb3084d`, since when neither the check nor the credentials have changed: of 29 new programs that try to be nondeterministic, 11 were refused, one was stopped when it tried to outlive a full
heap, and 17 gave the same bytes on the reference in two unlike JVMs. A client written for the purpose got nowhere without TLS, with no
certificate, a namesake's, one sent along with the cluster's, or TLS 1.2.

### At `0c372cd`

The audited commit was **`0c372cd`**. The rows marked \* ran on `9a555d9`, which differs only in when a shard that has tasks sends its packets.
The auditor had written none of the runtime but the two fixes [below](#bugs-found). Each audit ran once, up to four at a time, all confined to eight cores of a 32-core machine whose load was 15 to 113.

**No byte was wrong or lost, but two audits failed on time. Each has held once since it was last fixed, and one of them narrowly.**

| Options of `scripts/audit` | Faults | Runs | Recoveries | Results | Verdict |
| --- | --- | --- | --- | --- | --- |
| `--seed 145007 --minutes 3.5 --nodes 9 --direct-up-to 0 --programs TASKS --recover --runs 2 --scale 14 --faults 'move-\|disk-(old\|empty)\|kill$\|resets\|pause$\|cut-(one\|both)\|lose-'` | 18 | 16 | 39 | 598 | all held |
| `--seed 145808 --minutes 1.7 --faults .` | 14 | 20 | 46 | 2,115 | all held |
| `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 1 | 10 | 0 | 717 | **a ring outlasted 90 s of cuts** |
| \* `--seed 141001 --minutes 4 --nodes 9 --direct-up-to 0` | 13 | 23 | 51 | 3,356 | all held |
| \* `--seed 144402 --minutes 3.5 --nodes 10 --direct-up-to 0 --programs TASKS --recover --runs 2 --faults 'move-\|disk-(old\|empty\|full)\|kill\|resets\|pause\|cut-(one\|both)'` | 15 | 10 | 35 | 755 | all held |
| \* `--seed 144403 --minutes 1.5 --nodes 12 --runs 1 --programs FLOODED --faults '^kill$\|^pause$'` | 11 | 1 | 7 | 184 | all held |
| \* `--seed 144404 --minutes 1.5 --nodes 20 --runs 1 --programs SUDDEN --faults '^kill$\|^pause$'` | 11 | 1 | 9 | 66 | all held |
| \* `--seed 144405 --minutes 3 --faults . --recover` | 14 | 16 | 43 | 1,018 | all held |
| \* `--seed 144406 --minutes 2.5 --nodes 12 --direct-up-to 0 --programs SPREAD --faults 'cut\|move-\|restart\|lose'` | 9 | 5 | 50 | 32 | **no run finished** |

Of these 106 faults, 19 struck just after a shard had moved, and 3 lost the control group. Of the 102 runs, 89 finished, 7 were cancelled on purpose, and 6 stopped with an error
because their program had been destroyed.

- **517004,** at a load of 41 to 113: the ring had saved 8 of its 144 results when the time was up, and needed up to 110 s more once the links were whole. Two healthy nodes were suspected. That
  seed had held at `57fca26`, with all 32 cores to share.
- **144406,** at 60 to 80: in about 145 s of one fault after another, three large rings saved 8 to 12 results each, of 80 or more. The last fault then destroyed their programs, and they stopped as P5 requires.

Both came from [how runs that take turns were placed](one-placer.md#ties-that-are-only-chance). With that changed, as in `f2be2319`, each was run once more, on eight cores that other work shared:

- **144406** held, at a load of 70 to 140: 12 faults, and 12 of 17 runs finished. The rest were cancelled, or had their programs destroyed. One of those had saved nothing for the 80 s before that,
  through six recoveries, and we did not find out why.
- **517004 failed again,** at 40 to 140. The ring took 45 s to gather, and had 64 of its 144 results when the time was up. Nobody was suspected.

The trace of that ring showed 43 s before it was on one node, where it stayed until the time was up. From then on it waited for that node's one worker, or for futures of other shards there. Its objects ran for 1 s and checkpoints took 2 s,
and no result took more than 0.7 s to be saved. Such a ring now [starts on one node](taking-turns.md#rings-on-one-core), and the audit was run once more, with the engine's log on:

- **517004 held,** on eight cores at a load of 39 to 154: 18 runs and 1,461 results. The ring had all 144 results about 70 s after the cut, and ended after 81 s of the 90, so there is little to spare. Some of its shards were moved away
  before its first result, and came back 8 s later. One node that was running was suspected, which cost two other runs a recovery each.

`Carousel` and other rings with up to three tokens now begin on one node in every audit, so they cross fewer broken links than they did.

After the last fix, `38b79c1`, someone else ran `--seed 38150247 --minutes 3 --nodes 7 --programs SPREAD --faults '^kill|^cut'`, and all held through 24 faults and 83 runs.
But 74 of those runs gathered on one node, which `SPREAD` is meant to prevent, so the cuts tested less than they should.

**Tests.** This audit changed none. Its recorded seeds draw the same programs and faults as before, since the faults at a move are dealt only if `--faults` names them.
Afterwards `FreePorts`, from which fault tests take their ports, learnt to [avoid the machine's range for outgoing connections](disks-that-fail.md#what-the-sweep-counted). An independent review found the tests as strict as before.
Since then `RareSchedulesTest` has been given a longer ring, and may go on to further seeds, because runs now gather sooner and fewer faults find them on one node. It keeps all its schedules and counts.
The simulator's watchdogs count finished tasks as progress, and it again spoils a disk beside a voter that has logged nothing.

### At `eed5d2f2`

**5 January 2027, later.** The audited runtime is that of **`eed5d2f2`**. The rows marked \* ran on `5e41af5a`, where a verdict waited less long for other accusations, and those marked † on `e9b7d91b`,
where a long method also read the clock more often. The auditor had written none of the runtime. Each audit ran once, up to five at a time on 12 cores, beside the test suite, on a 32-core machine whose load was 17 to 108.
Only 174113 had eight other cores.

These audits saw no broken promise, but their programs and faults were too mild. Independent reviews of `1aa4a72` then found over a hundred bugs, among them
wrong answers and lost results. Each that has been fixed has an entry in [the journal](README.md), and the rest are [known issues](../docs/known-issues.md).

A run counts as spread when no node has more than half of its shards.

| Options of `scripts/audit` | Faults | Begun with a run spread | Runs | Recoveries | Results |
| --- | --- | --- | --- | --- | --- |
| `--seed 174111 --minutes 2.5 --nodes 12 --direct-up-to 0 --programs TASKS --scale 12 --faults 'cut-\|^kill$'` | 12 | 10 | 22 | 17 | 702 |
| `--seed 174112 --minutes 2 --nodes 12 --direct-up-to 0 --runs 2 --programs WIDE --faults '^cut\|^kill$\|resets'` | 13 | 10 | 8 | 7 | 632 |
| `--seed 174113 --minutes 2.5 --cores 2 --runs 2 --programs HEAVY --counters --faults 'disk-\|lose-\|drain\|^kill$\|pause$\|^cut-(one\|both)'` | 17 | 10 | 16 | 19 | 1,501 |
| `--seed 174114 --minutes 1.2 --nodes 50 --runs 2 --scale 10 --programs HEAVY --counters --faults '^kill$\|^pause$\|^cut-(one\|both)\|disk-empty$'` | 11 | 10 | 9 | 20 | 502 |
| `--seed 517004 --minutes 1.2 --nodes 50 --runs 5 --faults many` | 1 | 0 | 23 | 0 | 2,367 |
| \* `--seed 174102 --minutes 2.5 --nodes 5 --cores 3 --runs 2 --programs HEAVY --counters --recover` | 14 | 3 | 6 | 12 | 942 |
| \* `--seed 174103 --minutes 2.5 --nodes 9 --direct-up-to 0 --cores 2 --runs 2 --programs HEAVY --counters --faults 'kill\|cut\|pause$\|restart'` | 7 | 5 | 7 | 15 | 963 |
| \* `--seed 174105 --minutes 2.5 --nodes 12 --direct-up-to 0 --programs SPREAD --faults 'cut\|^kill$\|resets'` | 18 | 0 | 115 | 2 | 7,945 |
| \* `--seed 174106 --minutes 2.5 --nodes 8 --runs 2 --programs TASKS --counters` | 11 | 10 | 7 | 15 | 608 |
| \* `--seed 174109 --minutes 2 --nodes 3 --cores 2 --runs 2 --aim --faults 'kill\|pause\|restart\|cut-(one\|both)'` | 9 | 4 | 12 | 19 | 1,205 |
| \* `--seed 174110 --minutes 1.5 --nodes 12 --cores 2 --runs 1 --programs SUDDEN --faults '^kill$\|^pause$'` | 12 | 5 | 2 | 6 | 42 |
| † `--seed 174101 --minutes 2.5 --nodes 6 --runs 2 --programs HEAVY --counters --faults 'move-\|kill\|pause$\|cut-(one\|both)\|resets\|disk-(old\|empty)$'` | 14 | 12 | 8 | 19 | 696 |
| † `--seed 174104 --minutes 2.5 --faults . --recover` | 12 | 9 | 6 | 34 | 794 |
| † `--seed 174107 --minutes 2.5 --nodes 5 --cores 4` | 8 | 2 | 15 | 16 | 1,424 |

Of these 159 faults, 8 struck just after a shard had moved, 2 lost the control group, and 51 were cuts, of which 28 began with a run spread. Of the 256 runs, 232 finished, 2 stopped with an error because their program had been destroyed, and 22 were cancelled on purpose.
Where counters were read, nodes ran at least 18,465 borrowed tasks, and began shards from an interim checkpoint in 330 moves, but in only 8 recoveries.

- **517004 again had little to spare.** Its ring ended 85 s after the cut began, and the limit of 90 s starts 3 to 6 s after the cut. That cut came before any run had been listed, but runs were spread while it lasted.
  So was the ring, for 27 s, after it had been gathered. It saved next to nothing meanwhile, with 35 results at the start and 36 near the end. We did not find out why its shards were moved apart.
  [This seed has often failed on time](#at-0c372cd).
- **`SPREAD` no longer keeps its rings spread,** since a ring with up to three tokens starts on one node. None of the 13 cuts of 174105 began with a run spread, so that audit says almost nothing of broken links.
  `WIDE` was added for that, and its rings were spread in 99% of their listings.
- **Warm-up.** Nodes that the audit starts do not warm up. So six were started by `idem node`, on `5e41af5a`, and one was killed while all warmed up. The first run came while they still did, and one was then killed and restarted every 11 s, seven times.
  With `--seed 174108 --cluster DIR --minutes 1.5 --runs 1`, all that clients can check held, through 11 runs and 690 results.

P4 was not tried again. [The journal](#earlier-audits) has the earlier audits.

#### Bugs found

The audit above found none, and missed those that the reviews found later. These are from the one before, and [the journal](#bugs-found-earlier) has the 34 found earlier. None was seen to give a wrong byte.

| Broke | What happened | Found by | Held by |
| --- | --- | --- | --- |
| Only time | The wait to be woken by another node's packet counted as a shard's load. On an overloaded machine a ring then seemed to need three cores, never gathered, and outlasted 90 s of a cut. | seed 141001 | `ContentionTest` |
| Only time | On nodes of one core a ring started spread, and an overloaded cluster needed 43 s to gather it. | seed 517004 | `RingStartTest` |
| The trace | Where only part of a result's path counted, as after a failover, its brief waits were shared out by time alone. The kinds then missed the run's time by up to 0.7%. | seed 141004 | `RunTraceTest` |
| Local recovery | A node was lost just as another was set aside for a broken link, and the recovery took the shards of both. That is now allowed, but only if the simulated network really had broken a wire of the second. | the simulator, seed 777470001 | `RecoveryTest` |

#### Fault tests that were changed

This audit changed none. It added two programs, options and lines of the summary, and recorded seeds draw the same programs and faults as before.
An independent review judged [every change to a test since `8451c7b`](#tests-changed-with-lending-shortcuts-and-successors).
The simulator no longer [puts a disk back to when its node voted alone](whole-nodes-simulated.md#a-disk-from-before-the-cluster-grew), which that review also accepted.

## Earlier audits on separate machines

Each node had its own one-core VM, and the clients another. A power loss there drops the writes that were not synced.
[The latest](#at-eb3084d) is last.

**The audit**, at **`7ab29ff`** on 16 nodes routed through the grid, with `--seed 90431 --minutes 6`: every promise that a
client can check held. Of 56 runs, 51 finished and 5 were cancelled on purpose. They made 63 recoveries and saved 6,267
results, in 5,598 listings and 23,231 fetches. These 25 faults struck, in an order fixed beforehand:

| Fault | Times | Whom it struck |
| --- | --- | --- |
| power loss | 4 | one node, five, and twice all 16 within a second, once while their disks were slow |
| slow disks | 2 | all 16: for 64 s at 100 operations a second, and two of them at 15; for 20 s at 40 |
| kill | 6 | the leader each time, always while the disks were slow |
| pause | 2 | a node, and the leader |
| cut | 3 | half from half, one way and both ways; three nodes one way |
| resets | 2 | every connection that a node had accepted |
| old, empty and corrupt disk | 3 | the leader's each time; the last had a byte changed in each of 476 files |
| full disk | 1 | three nodes at once, the leader among them |
| clocks set apart | 2 | all 16, each by its own amount, of up to five and a half days at a time |

While faults went on, the longest wait for a new result was 25 s, when slow disks, the leader's death and a power loss of
all came together; the next was 11 s. The last run ended within a minute of the last fault. The node with the old disk
later lost power, found its identity damaged, and joined as a new disk, probably because the old copy had been put back
without a sync.

This audit did not look at disks, so it did not count copies or time their repair.

An earlier one, at `b3966fe` on 16 nodes with `--seed 12 --minutes 6`, also held: 66 runs, 6,879 results and 24 faults.
It had no resets and no slow or corrupt disks, but it destroyed a machine, paused eight nodes at once, and cut two nodes from
each other alone for 40 s. Seed 11 at `5c5f513` gave no verdict: its credentials were deleted by mistake before it checked
its record.

**`catloss` `evening`**, at `90a15a0`, ran four times on eight nodes under 344 faults in the standard order. In two runs
the kills were real power losses, 79 in all, and a machine was destroyed for good. All four gave the right bytes, and
`idem results` afterwards fetched all 42 results of each unchanged. [Another entry](locality-or-balance.md) has
the times, and says where these faults differ from the standard ones.

**Both checks were repeated at `42831eb`.** The audit, on 16 nodes routed through the grid with `--seed 989491 --minutes 7`, held.
Of 70 runs, 62 finished and 8 were cancelled on purpose. They made 82 recoveries and saved 4,124 results. Its 28 faults were 4 power
losses (two of all 16), 2 spells of slow disks, 5 kills of the leader, 4 pauses, 5 cuts, 2 resets, an old, an empty, a corrupt and a
full disk, and 2 jumps of every clock. The longest wait for a result was 11 s. About 90 s after the last fault, each of the 3,430
distinct results was on at least three disks. No stranger was answered. Once [a leader's sender died](a-seat-that-logged-nothing.md),
and that leader stepped down 3 s later, as it should.

On eight other nodes, `evening` (seed 90417) gave the right bytes in 676 s, with 55 recoveries. Of 65 faults in the standard order, 60
struck: 32 power losses, ten of them with an empty disk; a machine destroyed for good; 8 pauses, 11 cuts and 8 resets. All eight also
lost power together twice, and had slow disks for 44 s, so that time is no benchmark. Faults came up to 9 s off their timetable, and
victims were looked up 6 to 14 s ahead. A second client made 1,111 listings and 1,074 fetches meanwhile, and none lost a result or gave
a wrong byte. The longest wait for a result was 41 s. All 42 were fetched again unchanged, and each was on at least three disks.

### At `eb3084d`

This audit was of **`eb3084d`**, by a reviewer who had written none of the code.
Each of 16 nodes had its own one-core VM, and the
clients one of two cores. Round trips took about 3 ms plus up to 3 ms of jitter. A power loss there drops the writes that were not synced.

    ./idem cluster init --cluster a --direct-up-to 0 HOST:PORT...   # routed through the grid
    scripts/audit --cluster a --seed 731905 --minutes 5 &
    scripts/audit --cluster a --seed 731906 --minutes 5 --programs LIGHT --runs 2 --scale 2

**Every promise that a client can check held.** Of 46 runs, 39 finished and 7 were cancelled on purpose, and 19 were seen huddled on
one node. They made 89 recoveries and saved 2,839 results, in 5,876 listings and 10,108 fetches. These 26 faults struck:

| Fault | Times | Whom it struck |
| --- | --- | --- |
| power loss | 4 | one node; five within 3 s, the leader among them; and twice all 16 within a second, once while their disks were slow |
| slow disks | 1 | all 16 for 22 s, at 100 operations a second |
| kill | 6 | the leader twice, and four nodes that each held a huddled run, three of them within a second |
| pause | 4 | the leader, two nodes that held huddled runs, and five nodes at once, for 8 or 9 s |
| cut both ways | 1 | half from half, for 9 s |
| cut one way | 2 | half from half, and four nodes that could send but not hear, for 8 s |
| resets | 2 | every connection of every node |
| old, empty and corrupt disk | 3 | the leader's each time; the last had a byte changed in each of 116 files, and 30 cut short |
| full disk | 1 | three nodes for 14 s; one was the leader, and a write to its log failed |
| clocks set apart | 2 | all 16, each by its own amount, of up to a week at a time |

- The longest wait for a new result of any run was 27 s, when all lost power with slow disks. The next was 23 s, when the five that
  had lost power were restarting and five were paused, voters among both.
- The last fault was a power loss of all. The clients stopped following results about 10 s later, so that wait was not measured.
  Every run had ended within a minute of it.
- Under 80 s after it, each of the 2,822 distinct results was on at least three disks, by their own contents.
- Before the faults and after them, each node was tried without TLS, without a certificate, with another cluster's key or id,
  and with noise. None answered, though all answered the same calls with the right credentials. They were also sent 4,160
  malformed requests with those.

**Not covered.**

- It ran once. The scripts that dealt the faults depend on the VMs' provider, and are not in this repository.
- `catloss` was not run. Its last check against these promises on separate machines was of `42831eb`, and is in the journal.
- Copies were counted only at the end, so the two copies before each fault and the time of repair were not checked.
- No drain, no loss of every checkpoint or of the initial state (P5), no cut of a single link, and no cut that lasted until runs
  had ended. The clients were never cut off.
- A machine that lost power refused connections at once, and none was destroyed. Only pauses and cuts were silent.
- At that commit no run began to huddle on fewer than 16 nodes, so that could happen only while none was known to be down.
