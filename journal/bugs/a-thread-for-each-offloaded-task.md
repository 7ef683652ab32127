# A thread for each offloaded task held nodes up on a busy machine

**Found by** `SweepTest`, in a full run at a load of about 160.

**How it showed.** The five trials that make 1,100 cancels ran into their limit of four minutes. In an earlier full run they had passed, and the class took 216 s.

**Cause,** at least in part. `ThreadLoop.offload` started a platform thread for each task, and whoever starts one waits until it has had a core. In four thread dumps of a run that passed, most threads that were not idle were doing that, among them the network's and the control thread.
The run that failed left no dump, so that this was its cause is an inference.

**Fix.** The threads are reused. There is still no bound on their number, and one that is idle for 2 s ends.

**Test.** `SweepTest`, unchanged, which fails only under load. In one run each on four busy cores it took 110 s and 158 s of CPU before, and 79 s and 106 s of CPU afterwards.

**Cost.** None was seen.
