# A voter's programs get a process of their own

**Problem.** A run that filled a heap took the voter and the store in that process with it. One such run caused 15 elections. After one death among three nodes, the survivors restarted themselves, and fetching a finished run took 26 s.

**Decision.** A server that is likely to vote starts a second JVM, which joins the cluster as an ordinary worker on the same machine. [The manual](../docs/operations.md#a-servers-two-processes) has the rules.

## How the two share a port
These options were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| One member, whose hosts are in the child, behind the ports `Network` and `Blobs` | Every packet would cross two more sockets, and a pause of the server would stop the data. |
| A second member at a port of its own, as first planned | Firewalls, port mappings and the chart open one port. Port + 1 is the next node's on one machine. |
| Both listen with `SO_REUSEPORT` | The kernel chooses the process, so half of all calls would be wrong. |
| The server relays the worker's bytes | It has the first option's costs, for half of the connections. |
| **The server passes the accepted socket to the worker** (`SharedPort`) | It costs one round trip as a connection opens, and nothing afterwards. It needs Netty's native transport, which is there for x86-64. |

A worker's address is its server's with one more bit in the port, so no message has changed its shape for it. The caller waits for one byte before it greets. So the server never reads a byte that is the worker's,
and can say that the worker is down, which counts as a refused connection. A killed worker was suspected after 63 ms, and was back after 1.5 s.

## What had assumed one process to a machine

| what | now |
| --- | --- |
| A new cluster counted disks to see whether its founders had all joined. Workers often join first, so saves could have been content with fewer copies. | It leaves attached workers out. |
| Where all nodes share a machine, each disk was a failure domain. | Each node is. |
| Any worker made runs keep fallbacks on the servers, and was forgotten after 30 s. | An attached one does neither, since its disk returns with its server's. |
| The size at which the grid begins | It counts nodes, but both processes have places. |
| Draining | The ledger keeps a worker draining for as long as an operator drains its server. |

## Memory
Splitting one heap between the two was rejected: a program that fitted, or a ledger, might no longer do so. Each may grow to the whole size, and the server's seldom does. It uses G1, since the parallel collector lets garbage fill
the old generation to its limit, which the machine could not hold twice. An idle server of three took 250 MiB in all. So a node stays one process unless its machine has 1 GiB to spare.

## Which nodes
The launcher must decide before the JVM starts, since a lone process touches two thirds of its heap at once. It knows only the founders. So a voter that replaces a founder of a cluster of 17 to 99 nodes has one process, unless it is given `--processes 2`.
A machine with one core is never split by default. A fleet of those has voters without shards anyway, and its start does not even parse the command twice.
`idem run` has one user and one run, and stays as it was.
