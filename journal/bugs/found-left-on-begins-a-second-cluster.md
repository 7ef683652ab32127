# `--found` that was left on began a second cluster

**Found by** an independent review of the documents' warnings.

**How it showed.** A lone founder saved a run, lost its data folder, and was started again with the same command. It answered as a sound cluster with no runs. With several founders, it takes the disks of all the first voters.

**Cause.** Only the data folder recorded that the cluster had begun.

**Fix.** A founder that has joined leaves a file `begun-…` in the cluster's folder, or in its folder for state. With that file there, `--found` is passed over, so the node waits for a recovery as any with a lost disk does.

**What can't be fixed.** The Helm chart keeps a server's state on the same volume as its data, and its credentials are read-only. If all the first voters lose their volumes while `found` is set, each starts with exactly the
files and options of its first start, at which it must begin the cluster. A time limit on the option would only shorten that window, and would fail an installation whose pods are scheduled late. So the chart's step of unsetting `found` stays.

**Test.** `WorkerNodeTest.foundThatIsLeftOnBeginsNoSecondClusterOnAnEmptyDisk`, which fails without the fix.

**Cost.** Whoever wipes a cluster on purpose, and founds it again from the same folder, must delete those files or run `idem cluster init` again.

**Open** as `found-left-on-begins-a-second-cluster`. `WorkerNodeTest.norDoesItIfTheFolderForStateIsLostToo` is expected to fail.
