# The simulator's price for a loop

**Problem.** The watchdog allows 10 virtual minutes without a new request. Six of `fanout`'s first 1,000 schedules broke
that inside one method of 100,000 turns. The watchdog was then made to excuse up to 40 minutes of turning loops, which is
looser than a fault test may become, and schedule 367250707400114 failed even so: it needs 51.

**Was the engine at fault?** No. In that schedule the last recovery is over within 20 s. From then on no shard is started
again, an epoch commits every 4.5 s, and the loop advances by 2.35 polls a second, steadily, with no poll repeated.
Snapshots take 0.7% of its node's time.

The time is the model's. The schedule drew a quantum of 14 turns, a slice of one or two polls, and a wait of up to 398 ms
before every task, which is charged even when the worker has just finished another and the next is queued. So a turn costs
30 ms, nearly all of it with the node's only worker idle. A real worker takes the next task at once.

**Options.** The first three were rejected by reasoning.

- *Favour the busy shard over those that only checkpoint.* With the worker to itself it would still wait about 15 minutes.
- *Lengthen slices in the engine while no other shard waits.* It would save microseconds on a real node, and in the
  simulator no fault could then strike in the middle of a method.
- *Drop the wait between queued tasks, or end all slowness some time after the last fault.* The first changes every schedule,
  and brings back the mix that [was too tame](simulated-schedules.md). The second would cure, and so hide, a livelock that
  needs slow workers.
- *Chosen: hurry only the loop* (`Pace`). After five minutes in which no request was served and a node started no shard,
  that node runs at the fastest pace that a schedule can draw, for as long as the program's loops turn on it.

The watchdog is again the first version, to the letter.

**Measured** on `SchedulesTest`'s workloads and seeds, with 1,000 of `fanout`'s, so 2,050 in all:

| | Stuck | Hurried | Same trace as with hurrying switched off |
| --- | --- | --- | --- |
| without `Pace` | 6 | | |
| with it | 0 | 19, all `fanout`'s, which end after 306 to 373 s | the other 2,031 |

`LongMethodTest` keeps the six. A planted bug that makes a suspended loop lose its work is called stuck after 10 minutes.

**What it gave up.** A bug that only made a long loop some tens of times slower, and nothing else, would then pass in those
schedules. By reasoning, so would it under any change that lets the six pass.

## A review

An independent review found this looser than the first version. `Pace` changed the timing of every schedule with a long
loop, 13 that had passed among them, and speed can cure a livelock. The first version was wrong all the same: a schedule
such as 367250707400009, with one worker, a wait of 149 ms a task and slices of about two polls, needs some 15 minutes from
any engine that keeps to its tuning.

So every schedule is again judged at its own pace, and stuck means failed. Naming the six as exceptions was tried and
dropped, since any change to the engine redraws which seeds are slow: 3 of the first 1,000 now are, and only one of those
is among the six. Instead `SchedulesTest` excuses a stuck schedule of `fanout` only if both of these hold:

- Hurried, it satisfies the watchdog and every checker.
- At its own pace, run on past the limit, it ends and keeps every promise. Meanwhile its loop makes no more polls than
  100,000 turns need, and by each minute at least as many as an even share of one worker gives at the model's prices.

The second rules out a cure by speed, and bounds how slow the loop may be. The planted bug fails both.

A later review found that the polls were counted only from the moment that the watchdog gave up. So an engine that stood
still for nine minutes and then looped for two, or that did its loop twice, could have been excused. They are now counted
over the whole silence. An even share is still generous: with 12 shards, a loop may get a twelfth of its worker.
