# A cluster on one machine

**Problem.** `run`, the tests and the fault harness all need real node processes that start quickly, fit 100 MiB each, and
never outlive their owner.

**Dying with the parent.** A shutdown hook does not run on SIGKILL. Each node therefore also reads its standard input, whose
other end only the parent holds, and halts when it closes. Tried on a running `tally`: Ctrl-C left no process and no folder;
SIGKILL left no running process, but did leave the temporary folder. A node that is paused at that moment stays until resumed.

**Ports** are a run of neighbours from a random start below 32,000. Ports chosen by the system come from the range that
outgoing connections also draw on, so one could be taken while its node is down (reasoning only).

**`seconds`** is the check plus everything from the upload to the last saved result. `run` checks before it starts any node,
so that a refusal is immediate, and leaves out the time that the nodes take to start.

**Measured** on a shared 32-core VM under a load of about 20: 100 nodes with 64 MiB heaps had all joined after 7.9 s. Idle,
the median one had 75 MiB resident, of which its proportional share was 51 MiB; the largest had 125 MiB.

**Inconclusive.** `medium` on 8 nodes spends 40 to 60 s in the kernel. A fixed heap and huge pages were tried for that, but
two runs with the same flags took 12 s and 23 s under the load of the time, so neither was adopted.
