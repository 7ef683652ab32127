# A starved control group can be without a leader for over a minute

**This bug is open,** and has no test of its own. No fix has been tried. It was seen to cost only time.

**Found by** `SweepTest`, on a machine with about four times as many busy threads as cores.

**How it showed.** Two of eight trials had no leader for 60 s, though every node was up. The same two passed on a calmer machine, among 56 that all did.
With 48 clusters on four cores, at least three trials failed within three minutes, before their faults had struck.

**Cause.** Not proven. In those logs the seats were closed again and again with no failed write, and threads were stopping and starting their servers.
That fits `HeldSeat.restartIfMistimed`, which came with [the fix for a steady delay](bug-steady-delay-stops-the-cluster.md): starvation looks like a delay, so a seat
without a leader is started again with longer timeouts, and is of no use until it has loaded and been surveyed. Whether `1aa4a72` bears such a load was not tried.

**A way to fix it.** Restart a seat only once it has been without a leader for several of the timeouts that it would get, and let the simulator's seats restart too.
