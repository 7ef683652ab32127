# A forgotten run saved its results into the next run with its number

**Found by** an independent review.

**How it showed.** The voters were put back to a backup while another node stayed up. That node's results were saved as those of the next run 1.

**Cause.** Packets, and a node's hosts, named a run by its number alone.

**Fix.** A packet's label has a `RunTag`: the number, and 32 bits of a hash of the run's identity. Coordinators and hosts drop packets
with another tag, and a node replaces a host whose run has another identity in the view. The number stays in the tag so that a node can tell
a run that it has yet to hear of from one that has ended.
`RunState` ignores results of a shard that it lacks, and any other command that does not fit fails that run, instead of throwing on every voter.
Left: such a node goes on running the forgotten run, to no effect, until it takes a view of the restored ledger.

**Test.** `ForgottenRunTest`, and two cases of `SavingTest`. Replacing the host is shown only by the review's script, on real nodes.

**Cost.** The label's first number means something else, and is no larger. Two runs with one number are confused once in 2^32 times.
