# What a hop waits for

**Question for 64 machines.** On one-core VMs a hop of the main job's loop takes 20 to 100 ms, where the wire takes 2. Processes on one machine don't show that, since loopback has neither
the tunnels nor the round trip. Which stage takes the time? And what do these gain, each alone: a congestion control without pacing, machines of their own for the hubs, and longer slices for shards
with many receivers? Direct connections, workers of the lowest priority and a run with next to no checkpoints give the most that three more remedies could gain.

**Second question for 64 machines.** Hops of 0.25 to 0.4 s remain, and the kernel blames the receiver's window: does a larger buffer end them? A run with next to no checkpoints was a tenth faster: are longer rests, or
a shorter lookahead, still a gain under the standard faults? And the first 50 periods take a third of the run: do less inlining, a longer warm-up or a gentler ramp shorten them?
