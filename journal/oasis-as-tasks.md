# Oasis: batches of events as tasks, over flat arrays

**Problem.** The [first design](oasis-in-batches.md) had an active object for each item and node, and sent losses only upwards. Oasis also shares each node's result back among
its items, regroups them, and carries up to thousands of samples. That would have doubled the edges, and multiplied each message by the samples.

**Options.** These were weighed by reasoning, and only the last was built.

- *An object for each node, with edges down as well.* PiWind's large portfolio already took 64,019 objects and 3.3 million requests for one column.
- *A fixed set of workers that compute in their own methods.* Every busy worker holds its scratch arrays, about 70 MB at 1,000 samples, whatever the cores, and each checkpoint would store them.
- **Tasks.** Events are independent. Only about as many tasks run as there are cores, and idle nodes borrow them. The price is a copy of the
  portfolio for each task, so a batch holds at least 1,000 losses for each item of the portfolio.

**Layout.** An event's struck items are numbered afresh, and each has a row of at most 32 columns: three moments, and then samples. Every stage takes the same 32 columns in
turn, so memory does not grow with the samples, but for two bytes a sample for each group's Latin hypercube. No node keeps a loss: it sums its items' rows, applies its terms, and scales the rows. So a
node without terms costs nothing, and a link that names an item needs no special case. Only a programme with a minimum or maximum deductible, or with terms across layers, keeps three more numbers beside each loss.

**What failed.** Scaling the items and adding them up again changed the last printed digits of the folders that ran before: 3 numbers of PiWind's, and 599 rows for the large portfolio, by 10⁻¹⁴ of
their size. `verify` would have called those old runs different. So mean losses through a programme that is a tree are totalled node by node, in the order that the objects had. Four folders now give the old bytes:
PiWind with 40 items and with 38,710, the simulator's, and 3,000 random items under four levels.

**Measured** with `idem run --nodes 1`, as the whole command's wall time, on PiWind's large portfolio. The machine's 32 cores were shared, with a load of 40 to 160, and the runs were pinned. The
first four rows alternated. "Before" is the first design.

| run | cores | seconds |
| --- | --- | --- |
| before, mean losses | 2 | 16.9, 18.6, 15.8 |
| now, the same folder | 2 | 8.5, 10.9, 9.6 |
| now, 10 samples, allocation rule 2 and the ORD tables | 2 | 14.4, 12.9, 13.3 |
| `hello` | 2 | 4.3, 3.8, 3.9 |
| 1,000 samples | 2 | 199 |
| 1,000 samples | 8 | 56 |
| 1,000 samples on three nodes, one killed after 30 s | 6 | 104, with the same bytes |

The aims were 0.4 of the first design's time for mean losses, and 2.2 times it with samples. The second is met, at 0.8. The first is missed, at 0.57: starting a node takes 0.23 by itself, and the
client's check of this program takes 2 s, which the leader then repeats. The aim of 32 cores being ten times as fast as two was not measured.

**Wrong guess.** We took a task's scratch arrays never to be stored. A checkpoint stores the frames of a task that has begun, so the run on 8 cores wrote 14 GB. Batches of 1,000 losses an item
instead of 100, with two tasks ahead instead of three, and sampling a row in one call instead of one call a sample, took a run of 200 samples from 119 to 93 processor seconds, and its writes from 4.7 to 3.1 GB. They were not timed apart.

**Tried on the sampling loop,** alternately, with 200 samples on 8 cores, in processor seconds: as it was, 112, 103 and 115; with 64 columns at once, 111, 107 and 111, which was not kept; with Philox's
rounds written out, 105, 100 and 109. That is still about 40 ns for an item's sample through to the summaries, on a crowded machine. We reckon 10 ns for the arithmetic: half a Philox block,
two table look-ups, and seven passes over a row. The profile is flat, and about a sixth of it is the checks for suspension in short loops. `Lanes` was not tried, since its kernels can't index a table.

**What is left of the mean run.** With a load of about 50, alternately on two cores, the first design took 18.6, 17.6 and 14.9 s, and this one 10.1, 11.5 and 11.6, which is 0.65. On a node that is up, the run itself takes 1.4 to 2.2 s.
The rest is fixed: `hello` takes 4.6 s, the client's check about 3.5, and the leader repeats all of that but the wiring. Of the check, reading the code is 44%, the wiring 22% and making the code suspendable 22%. So no change to the model can reach 0.4.
`run` now has the JIT's options that `submit` has, with which one check took 3.0 s instead of 3.75. Without C2 it took 2.3 s, but a wiring that reads gigabytes needs C2.
Commit 54c68722 made the code suspendable on another thread while the wiring ran. On three cores the check's median of seven went from 2.22 s to 2.34, so it was taken out again.
