# What a hop waits for

**Question for 64 machines.** On one-core VMs a hop of the main job's loop takes 20 to 100 ms, where the wire takes 2. Processes on one machine don't show that, since loopback has neither
the tunnels nor the round trip. Which stage takes the time? And what do these gain, each alone: a congestion control without pacing, machines of their own for the hubs, and longer slices for shards
with many receivers? Direct connections, workers of the lowest priority and a run with next to no checkpoints give the most that three more remedies could gain.
