# Locating a difference from a small record

**Problem.** `verify` must say at which object and request a recorded run parts from the reference's. The recorded run is
over, so all that can be known of it was kept while it ran: in every object, and so in every checkpoint.

**No small record names the very request.** That is reasoning: once a chained hash differs, all that follows differs, so
telling n places apart takes something from each of them. The choice is how wide a bracket to accept.

Sizes for `catloss` on `medium` (40,000 objects, 212 million requests, a median of 2,801 each and at most 3.7 million),
computed from the counts in a real run's manifest:

| samples | all objects together | told apart | later bracket, as a share of the request's number |
| --- | --- | --- | --- |
| 64 bits at each power of two, as at first | 3.9 MB | the first 2 | up to all of it |
| **16 bits, four for each doubling** | 3.3 MB | the first 8 | up to a quarter |
| 16 bits, eight for each doubling | 6.0 MB | the first 16 | up to an eighth |
| 16 bits at every request | 424 MB | all | |

Full hashes were a waste: the verdict comes from the final hash, and a short sample that misses is only one bracket late.
The second row was chosen because checkpoints don't grow. The test on each request is still one comparison; its time was
not measured. That manifest is 8.4 MB of text. The weakness is plain: at a millionth request the bracket holds 131,072, and
only the methods and senders in it can be listed.

**A sample can't vouch for a reply.** It is taken as a request begins, so the last request that agrees may still have
been answered differently. The reference's trace shows whether anything entered the hash between that request and the next,
and only then is it included in the bracket.

**Which object.** The lowest id is an accident of wiring, and often the aggregator at the end. The order in which the
reference happens to meet differences is causal, but changes from run to run. So `verify` takes the differing objects that no
other one calls, and then the earliest bracket. The graph alone was not enough. With one policy's value changed in `small`,
21 objects differed and 20 of them had no differing caller, presumably as the group's index travels in replies. The earliest
bracket did pick the changed policy's book. A policy's own history shows nothing, since what an object sends is hashed by the
receiver.

**Two hashes of the program.** The jar's hash misses libraries on its `Class-Path`, and an example has no jar. So the
manifest also has a hash of the classes that passed the check.

**The manifest goes beside `--out` unasked.** With only a flag, a user who forgot it on `run` would have lost the record
along with the temporary cluster.
