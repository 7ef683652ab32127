# A node of a large cluster could get no work, if its contact died just after the join

**Found by** reading. It was not seen in a cluster.

**Cause.** A node of a large cluster joins through one voter, and says through the same voter that it is ready, or now and then directly. With that voter dead and the link to the leader broken, the leader never heard it.

**Fix.** After the first direct try, every other try goes through a voter that is drawn anew (`Joiner.goBetween`). Applications take the same ways.

**Test.** `JoinerTest.oneOfACrowdSaysThatItIsReadyThoughNeitherItsContactNorTheLeaderHears`.

**Cost.** A few more handshakes for a node whose first four tries have failed.
