# A founder's old disk began a second history

**Found by** an independent review.

**How it showed.** A cluster grew from one node to three. The founder came back first, with a disk from when it voted alone, denied a saved run, and then had the others delete their seats.

**Cause.** A group of one opened without asking anybody.

**Fix.** Before a lone voter offers a second seat, it syncs that node's address to a file in the cluster's folder (`PartnerFile`), and deletes it once it leads alone again. While the file is there, a lone seat needs that node's answer.
That also covers the first seat after a recovery. Ratis elects a lone seat whatever its fence says, and also the first seat of a group that is growing to two. So a seat is first read by a server under another name, which can't stand,
and such a seat gets no real server until its fence admits its log. If it is behind, it is replaced or made again. One that elects itself while it is being filled is marked as spoilt before it logs anything.
If the cluster's folder went back too, nothing on that machine can tell. The group then halts when a later node meets it.

**Test.** `OldDisksTest.aFounderWhoseDiskGoesBackToWhenItVotedAloneWaitsForTheOthers`, and on Ratis `SecondHistoryTest.aFounderWithADiskFromWhenItVotedAloneWaitsForItsPartner`.

**Cost.** A lone voter grows only if it may write to the cluster's folder, which the systemd unit now allows. One that restarts while its first offer is out waits for that node. Reopening a seat starts Ratis twice; the time was not measured.
