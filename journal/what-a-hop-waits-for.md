# What a hop waits for, and what else holds up the main job's loop

**Problem.** On 600 one-core VMs, hops were 10 to 21 s of `night`'s critical path, where the wires need 1 to 3. Processes on one machine don't show that, since loopback has neither the tunnels nor the round trip.

**Method.** A routed frame now carries the time that it spent at each stage (`HopTimer`), and `idem trace` reports them. Each node adds only what its own clock measures. The leg to a corner is timed against the
quickest recent frame on that connection (`BaseDelay`).

All runs are of `night --seed 1 --every 20 --whole-hubs` on 64 one-core VMs, with the standard delay and new nodes. That gives a node about the work that each of 600 has, and keeps the group, the largest book and the largest region
at their full size. **Each figure is one run, and runs that should be alike differed by over 2 s.** Only the rows of one table share their machines. Runs of one input all gave the same bytes.

## First series
**Question.** Which stage takes the time? What do a congestion control without pacing, machines of their own for the hubs, and longer turns for shards with many receivers gain, each alone? And what is the most
that direct connections, idle priority for workers, and fewer checkpoints could gain?

At `1bb58340`, with `--lanes` and no faults, in seconds:

| | the run | first result | `queued` | `approach` | `forwarding` | `network` | `core` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 48.2 | 9.2 | 1.0 | 4.7 | 0.1 | 9.5 | 11.5 |
| Reno in place of BBR | 46.9 | 9.3 | 0.9 | 3.0 | 0.3 | 8.9 | 8.9 |
| **longer turns** | 46.5 | 8.9 | 0.9 | 3.9 | 0.1 | 8.9 | 8.6 |
| **dedicated machines** | 42.7 | 7.6 | 0.5 | 2.9 | 0.2 | 7.1 | 10.9 |
| all three | 39.6 | 8.0 | 0.8 | 3.4 | 0.2 | 8.9 | 10.4 |
| those, and all nodes connected directly | 50.0 | 11.1 | 1.0 | 0 | 0 | 13.6 | 10.5 |
| those, and `SCHED_IDLE` for workers and compilers | 57.2 | 7.7 | 0.5 | 4.7 | 0.1 | 13.3 | 11.9 |
| those, and checkpoints only when memory asks | 34.9 | 6.3 | 0.8 | 2.5 | 0.1 | 8.1 | 9.7 |

**A hop does not wait in our queues,** which hold it for a twelfth of its time. It waits between one node's write and the next one's read. The machines that we sampled were 70 to 94% busy. The network's thread ran for 3 to 9% of the time,
and waited for the core for 9 to 30%; the host took another 2 to 17%. The tunnel's process must wait likewise. And the path takes the slowest of 64 machines at every stage, so it shows the tail, not the mean.

**Wrong guesses.**
- *Corners.* Without them each node writes to 63 peers and not 14, and the run was slower. So direct connections are only for nodes of four cores or more, which fill their writes anyway. That is reasoning, and has not been timed.
- *Priorities.* An idle-class worker that holds a lock, or delays a safepoint, stops the whole node. The trace of that run shows failovers, though no fault was injected.
- *BBR's pacing.* Hops were as slow with Reno.

## Second series
**Question.** Hops of 0.25 to 0.4 s remain, and the kernel blames the receiver's window: does a larger buffer end them? Are longer rests between checkpoints, or a shorter lookahead, still a gain under the standard faults?
The first 50 periods take a third of the run: do less inlining, a longer warm-up or a gentler ramp shorten them?

At `361debee`, with `--lanes`, dedicated machines, longer turns, streamed events, and no shards on the voters. All rows but the first have the larger buffer.

| | faults | the run | first result | longest wait | hops of over 0.2 s |
| --- | --- | --- | --- | --- | --- |
| as it was | | 37.5 | 8.7 | 1.4 | 0 |
| receive buffers of 2 MiB (`c4f3113c`) | | 39.8 | 8.0 | 0.9 | 4 |
| the same | standard | 44.8 | 6.8 | 3.9 | 5 |
| **rests of 6 s between checkpoints** | standard | 39.8 | 7.8 | 2.4 | 4 |
| those, and a lookahead of 32 periods, not 100 | standard | 40.7 | 6.7 | 2.1 | 4 |
| `MaxInlineLevel=5` | | 33.4 | 5.9 | 0.6 | 3 |
| a warm-up of 50 s, not 20 | | 32.7 | 6.1 | 0.8 | 1 |
| corners gather a round's frames for a hub | | 34.0 | 5.7 | 1.1 | 3 |
| Reno | | 35.6 | 6.8 | 2.0 | 0 |
| the lookahead grows by 2 periods for each result, not 4 | | 36.6 | 6.6 | 0.9 | 3 |

The last five are all faster than the second row, whatever was changed, so most of that is the machines' doing, and none of them shows a gain.

- **The long hops are not the window's fault,** and we don't know their cause. No TCP timeout was counted. They are about 1 s of a run.
- **Gathering** (`FanIn`) added 1.7 s of `forwarding` to the path, and took nothing visible from `network`. Here a corner has about three senders for the group. On 600 it has eight, and by the fit of a packet's cost the
  group's 400 packets a period would take its core 50 ms, which is a whole period. So it stays for corners with six senders or more. **That gain is computed, and has not been measured.**
- We did not build the formula for the cadence that [we had designed](staggered-checkpoints.md#cadence). It needs the time that an epoch costs the run, about 0.6 s here, and no host sees that.

## Third series
**Question.** The path mostly waits for a few slow machines, which also did worst in their warm-ups. Does placing by that score help? Do direct connections between the hubs, and ending a slice with the phase that a value has set off?
And now that sampling is in vectors, does the placer still leave shards alone?
