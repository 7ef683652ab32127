# Marks that travel alone

**Problem.** A mark with no request beside it cost 330 ns of the workers' time in `auction`, which sends 38 million. It was also most of an idle policy's period. It took a block at each end, a segment of 46 bytes,
and several cache misses in a row, since its outbox was fetched again when the slice ended.

**Decision.** Positions and hashes stay as they were, so a replay may send a mark in either form.

- An outbox that holds only a mark keeps it as a flag beside its last key, and writes it to a block only if more follows.
- A batch has a form of about 20 bytes for it. An empty inbox takes its key at once, as it does those of any marks at a segment's start.
- Once 64 outboxes wait for the slice's end, each other one is logged as its turn ends. Only its first segment of a batch is, so a channel that is written in many short turns costs one more segment at most.

| on a busy AMD EPYC, one run each | before | after |
| --- | --- | --- |
| `auction` with 32 merges on two nodes of two cores: the workers' core-seconds | 16.2 | 8.8 |
| 100,000 policies that ten small events a period reach, side by side on two cores each: ns for a policy's period | 1,570 | 1,160 |

About 280 of those ns are the JIT and the profiler. The target of 200 is **missed.** The workers take about 670, nearly all in cache misses: a period touches nine objects for each policy,
which are its record, two of the model's, and two each of stubs, outboxes and inboxes. Only rows of numbers in their place could cure that, and at 250 requests a period it would save `million` 2 ns a request, so we left it.

**Dropped.** Those figures were with a list, for each link, of its inboxes in the order in which their segments last came (`999b148b`). Taking a mark in then cost 105 ns, against 139 with `SegmentReader`'s look ahead, which was written at the same time.
That is 3% of the whole, so we kept only the one that needs no order.

**A wrong benchmark.** With no events at all, every period ends at the same key. Books then never wait for a mark, and marks pile up in their queues, which is not what an idle policy among busy ones does.
