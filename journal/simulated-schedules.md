# Seeded schedules, and what they found

**Problem.** The engine had run only without faults, and the interleavings that break recovery are too rare to meet on
real processes, and can't be repeated there. `docs/simulator.md` says what was built.

**Choices.**

- *The log is modelled by Raft's rules, not by a list with random delays.* A stale coordinator, and a proposal that fails
  yet commits, then arise by themselves, and a stale voter can be planted. The simpler model was not tried.
- *Generated programs are one interpreter and a seed* (`tangle`), so any of them can also be run on a real cluster. They
  work in rounds, which keeps most from deadlocking at once.
- *Nodes share two loaded copies of a program.* The cost of one copy for each node was not measured. Even so, cold code
  dominates: at 12 schedules for each program one took about 250 ms of a thread, and at 1,000 about 50 ms, both on a busy
  machine.
- *The first mix was too tame.* Half the programs committed 6 epochs or fewer in a schedule, 3 of which only find the end,
  so workers were slowed and programs made longer. Then 1,000 schedules widened 6 stalls, because a stall needs a whole
  cycle of full windows; with bursts on most edges of a round at once, 3,600 widened 952.

## Bugs in the engine

The seeds are of the generator and the mix as they then stood. None of these lost or changed a saved result.

| Tangle, schedule | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 17, 17004 | A stall was widened for ever. | A parent was held back by its last request to a child that it then dropped. The sweeper forgot that channel, so no credit could reach it. | Forgetting a channel credits it. |
| 19, 19006 | The run never finished, though its end was committed. | A shard restored after the end had a backlog over the limit, which only a commit frees, and none follows the end. | The limit does not apply after the end. |
| 29, 29000 | A stall was widened for ever. | `nextSender` overfilled a window and named a silent sender. The object counted as held back, but waited only for that sender. | Its turn goes on, so that it waits for credit too. |
| 59, 59000 | The report of a deadlock lacked a line of the reference's. | A selective child that was let go of with requests unserved was collected. | Such a child stays. |

The last two were suspected from reading the code, and the generator was then taught to reach them: 3,000 or so earlier
schedules could not have. What `tangle` does not do is still the search's blind spot.

The watchdog also called 6 of 1,000 schedules of `fanout` stuck in the middle of one long method. That was long taken for a
false alarm, but [the engine could do better](the-price-of-a-loop.md).

## A false alarm

One seed gave two traces when the test started it from two places. A checkpoint can hold a caught exception, whose stack
trace names the simulator's callers, so each schedule now gets a thread of its own.

## Coverage

In 40 schedules of two tangles, probes in the bytecode counted 213 batches in flight restored from checkpoints, 3,292
children collected, 11,609 futures forgotten, 142 values given in answer to a pin, and 588 links rewound.

## The long search

After the four fixes, 100,000 schedules (the 8 examples and 92 tangles, 1,000 each) took 557 s on 10 threads. They
committed 1.29 million epochs, recovered 261,315 times from a lost node and 5,785 times from a lost checkpoint, and
restored 552,428 shards. 98,522 finished with the reference's answer, 1,472 stopped rightly because their program had been
destroyed, and 6 were the stuck ones above, which pass now.

At commit `d36c2e2`, **100,000 schedules passed and none failed** (the 8 examples and 192 tangles, 500 each; 411 s on 10
threads): 98,490 finished, and 1,510 stopped rightly. Both searches ran `SchedulesTest`'s workloads and seeds from a plain
`main`, to show progress. At `b3966fe`, 10,000 more passed, with new seeds and tangles.

At `42831eb`, with the first watchdog and no excuse, **100,000 schedules passed** again, with new seeds, in 467 s on a busy machine:

    scripts/mvn -pl testkit -am test -Dtest=SchedulesTest -Dsurefire.failIfNoSpecifiedTests=false \
        -Didem.tangles=92 -Didem.schedules=1000 -Didem.skip=50000

At `45f468b`, 100,800 new schedules of eight kinds of program ran on 48 VMs, and one failed: a recovery took along the shards of a node
that was only in quarantine. `38b79c1` moves those separately, as it would have without the loss. They still start from a checkpoint, which
`LocalRecovery` does not count. With that, **100,800 more passed**, and 576 of whole nodes.
