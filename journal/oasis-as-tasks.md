# Oasis: batches of events as tasks, over flat arrays

**Problem.** The [first design](oasis-in-batches.md) had an active object for each item and node, and sent losses only upwards. Oasis also shares each node's result back among
its items, regroups them, and carries up to thousands of samples. That would have doubled the edges, and multiplied each message by the samples.

**Options.** These were weighed by reasoning, and only the last was built.

- *An object for each node, with edges down as well.* PiWind's large portfolio already took 64,019 objects and 3.3 million requests for one column.
- *A fixed set of workers that compute in their own methods.* Every busy worker holds its scratch arrays, about 70 MB at 1,000 samples, whatever the cores, and each checkpoint would store them.
- **Tasks.** Events are independent. Only as many tasks run as there are cores, their scratch arrays are never stored, and idle nodes borrow them. The price is a copy of the
  portfolio for each task, so a batch holds at least 100 losses for each item of the portfolio.

**Layout.** An event's struck items are numbered afresh, and each has a row of at most 32 columns: three moments, and then samples. Every stage takes the same 32 columns in
turn, so memory does not grow with the samples, but for two bytes a sample for each group's Latin hypercube. No node keeps a loss: it sums its items' rows, applies its terms, and scales the rows. So a
node without terms costs nothing, and a link that names an item needs no special case. Only a programme with a minimum or maximum deductible, or with terms across layers, keeps three more numbers beside each loss.

**What failed.** Scaling the items and adding them up again changed the last printed digits of the folders that ran before: 3 numbers of PiWind's, and 599 rows for the large portfolio, by 10⁻¹⁴ of
their size. `verify` would have called those old runs different. So mean losses through a programme that is a tree are totalled node by node, in the order that the objects had. Four folders now give the old bytes:
PiWind with 40 items and with 38,710, the simulator's, and 3,000 random items under four levels.
