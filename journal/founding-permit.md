# The permit to begin a cluster

**Problem.** Founders that lose their data and their notes while `--found` is still set have exactly the files and options of their first start, and so [began a second cluster](bugs/found-left-on-begins-a-second-cluster.md).
Something must differ between the two starts, and it can't be anything that a node writes, since a Kubernetes Secret is read-only.

**Options,** of which only the last was built.

| option | why not |
| --- | --- |
| Remove `--found`, and found by a command that is run once | It is the only exact answer. But it breaks every script and unit that follows the manual, and needs an installation hook that can reach the pods. |
| A file that the first start deletes, as ZooKeeper's `initialize` | A Secret, or a machine image, brings it back. |
| A permit in a file of its own | The manual's Secret names three files, and harnesses copy those. A fourth would be left behind. |
| A line `found-until` in `cluster.properties` | Chosen. `cluster issue` copies it, and it lapses where nothing can be written. |

An earlier entry had turned a time limit down, since it would fail an installation whose pods are scheduled late. `cluster permit` answers that.

**Details.**

- A lapsed permit is a warning, and not an error. The likeliest node to meet it has an empty disk in a cluster that is up, and must join.
- A clock that is more than an hour before the permit's start refuses too, or a machine that boots in 1970 would revive it.
- The permit is not signed. It guards against a forgotten option, and a node's key could found a cluster anyway.
- The file `begun-…` and the question to the other nodes stay, since they cover the first hour.

**Left.** Within the hour, founders that lose both their volumes still begin again. A client that had used the cluster [refuses that](clients-remember.md).

**Tests.** `FoundingPermitTest`, and three cases in `WorkerNodeTest` on real processes.
