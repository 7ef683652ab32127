# `--found` that was left on began a second cluster

**Found by** an independent review of the documents' warnings.

**How it showed.** A lone founder saved a run, lost its data folder, and was started again with the same command. It answered as a sound cluster with no runs. With several founders, it takes the disks of all the first voters.

**Cause.** Only the data folder recorded that the cluster had begun.

**Fix.** A founder that has joined leaves a file `begun-…` in the cluster's folder, or in its folder for state. With that file there, `--found` is passed over, so the node waits for a recovery as any with a lost disk does.

**What can't be fixed.** The Helm chart keeps a server's state on the same volume as its data, and its credentials are read-only. If all the first voters lose their volumes while `found` is set, each starts with exactly the
files and options of its first start, at which it must begin the cluster. A time limit on the option would only shorten that window, and would fail an installation whose pods are scheduled late. So the chart's step of unsetting `found` stays.

**Test.** `WorkerNodeTest.foundThatIsLeftOnBeginsNoSecondClusterOnAnEmptyDisk`, which fails without the fix.

**Cost.** Whoever wipes a cluster on purpose, and founds it again from the same folder, must delete those files or run `idem cluster init` again.

**Three more witnesses** are now heard, which that argument left out.

- A first voter with an empty folder asks the founders and the known nodes before it obeys `--found`, and passes the option over if any has a watermark. A machine that is off delays that first start by up to 10 s.
- A surviving node that the founders don't know of asks to join. It was turned away, and the second cluster went on. That now serves no client until a recovery.
- A command notes the draw of the cluster's first leader in `begun-…` (`FoundingNote`), and refuses a cluster that began with another and has had no recovery.

`SecondFoundingTest` fails without the first two. `WorkerNodeTest.aClientThatKnewTheClusterNoticesIfTheFolderForStateIsLostToo` is the scene that was expected to fail before.

**Open** as `found-left-on-begins-a-second-cluster`, where no surviving node has been in touch, and the client has no note and no archive. The founders and the client then have just the bytes and messages of a first start.
`WorkerNodeTest.soDoesOneThatNeverReachedIt` is expected to fail.

**Later,** [a permit](../founding-permit.md) limited the option to a cluster's first hour, and [the clients' memory](../clients-remember.md) replaced their note. What is left, a new client within that hour, is part of the open bug [`restored-cluster-serves-a-new-client`](restored-cluster-serves-a-new-client.md), and `soDoesOneThatNeverReachedIt` still shows it.
