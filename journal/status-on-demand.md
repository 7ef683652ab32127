# Status is gathered when asked for, and time is sampled

**Problem.** `status` must name the busiest objects and who waits for whom, at 40,000 objects and 600 nodes. A request
costs so little that reading a clock around each would be a large part of it.

**Where the facts come from.** Adding them to each host's routine report would put every object's state through the
leader twice a second, watched or not. Instead the client asks each node, which posts one event to each shard. A shard
walks its objects between two slices and returns a `Glance`: totals by class, waits grouped by class and line, and the
top ten of three rankings. Glances add up, so a node's answer does not grow with its objects; the sum of 600 made-up
ones encodes in under 4 KiB. This was chosen by reasoning; the other way was not built.

**Time.** Looking at which object is running when a slice ends is free, but most slices of a waiting program end
because nothing is left to run, so it would blame whichever object tends to run last (reasoning only). The host's 20 ms
timer now reads each running shard's current object, from outside, and keeps five seconds of samples. A slice pays a few
volatile writes, and a request nothing. That cost was not measured. The samples also cover a shard that never answers,
and for one that is looping under the JDK, its thread's stack gives the line.

At 250 samples a core, one object among 40,000 alike is noise: in `catloss` the "busiest" had one to three samples. The
figures by class, and a real hot spot, are what can be trusted.

**Measured**, on one 32-core VM that other work kept at a load of 100 to 160, so all are pessimistic:

| What | Time |
| --- | --- |
| One inspection of a running `catloss` (40,000 objects, 6 nodes), from a connected client, 40 times | median 97 ms, worst 1.03 s |
| `idem status` of the same, with the JVM's start | 1.7 to 1.9 s |
| `idem status`, idle, over TLS: 3 nodes | 2.4 s |
| The same, 120 nodes | 3.8 to 4.0 s |
| The same, with 40,000 objects running on the 120, which took the load to 370 | 13 to 19 s |

That is about 13 ms for each further node, which suggests 10 s at 600; this was not tried. The first guess at how long
to wait, 10 ms more for each node, would have called healthy nodes silent, and was doubled. Asking through a tree of
nodes, over links that are already open, is the next step if it matters.

**A wrong first version** always named the most awaited thing. In the stencil, where every cell waits for a neighbour,
it blamed a cell that two others waited for. A cause is now named only if one in fifty of the waiting objects shares it.
