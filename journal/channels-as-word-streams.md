# A channel is a stream of words

**Problem.** Only the sequence that one object sends another repeats in a replay, so numbering, de-duplication and the
running hash must all be kept pair by pair. The main job has 80,000 busy pairs and 2 billion requests. To beat Flink's 29
seconds on 32 cores, a request may cost 440 ns of one core, everything included.

**Options**, weighed by reasoning; only the last was built.

1. *Message objects, serialized when they leave a node.* Local sends look cheap. But arguments must be copied anyway,
   queues must be serialized again at each checkpoint, and every request costs an allocation that lives long enough to
   be copied by the collector.
2. *One stream for each pair of shards, with a number on each request.* Few buffers, but the receiver looks up the pair
   for every request, and a merge has to sort them out again.
3. *One stream of words for each pair of objects.* The stub writes the words and the dispatcher reads them. The queue,
   the wire format and the checkpoint are the same array. A request's number is its position.

With the third, all bookkeeping is by the segment, and a segment is long when an object serves all it can in one turn.

**The running hash is a sum.** A replay cuts the stream at other places, so the hash must not depend on the cuts. A chain
over words does that, but takes a multiplication's latency for each. A sum of terms salted by position has no such
dependency, and the receiver computes it only over an overlap. It is meant to catch faults, not forgery.

**Futures ride beside the words.** The words hold only a future's name, so they are the same whether or not it was filled
when they were sent. Its cell waits in a side queue, which keeps the value alive for as long as a queued request mentions
it, and spares a table lookup for each request.

**Flow control is by the pair too.** A limit on a link would let one full queue block the request that its receiver is
waiting for. A send never suspends: it asks for the next poll to do so, and only a loop can send without bound.

**What it costs.** A stall is only seen globally, in two still epochs, and the remedy raises every sender's slack rather
than the smallest limit. That is simpler and converges faster when many pairs stall in turn, but after a stall an
unrelated fast producer may queue as much as the stalled one needed. Nothing spills to disk, so a program that needs
queues larger than the heap fails with an error about memory.
