# `night` on 64 rented machines, some of them sick

**Questions that one machine can't answer.** Processes on one machine share its processor and have no tunnels, so they say nothing of these:

1. Does [the rating](one-rating.md) find the sick machines of a rented fleet, and does it leave the well ones alone, whose processors differ twofold?
2. What do the standard faults and sick machines cost a run there, against the release `505b6631` on the same machines?
3. How many packets and bytes does a node send, and what share of its core do they take?

Sixty-four one-core machines with a ninth of `night` give each the work that one of 600 has, and are the smallest fleet in which frames pass through a grid. They can't show what a large cluster costs its leader.
