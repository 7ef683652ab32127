# A node that spilled still stopped its objects for a commit

**Found by** an independent review of a limit in `SpillTest` that had been raised by an eighth. The backlog peaked at 1,064,000 bytes, where objects stop at 1,048,576. Without spilling it peaked at 1,181,424, so the raised limit said little.

**Cause.** Each spilled batch left an object in the heap, which only a commit frees. While spills were cached, the node asked for a commit only once its room was full, and so only once its objects had stopped.

**Fix.** It asks at three quarters of the room. That alone had been tried, and gave the same peak, since the test filled its room in about 220 ms and a commit takes 200. So a log now also keeps its batches' places in arrays (`BatchIndex`),
and one that has spilled is charged 20 bytes for each, in place of 48. The peak is now 595,384 bytes.

**Test.** `SpillTest.norDoLongerOnes`, which has the first limit, and failed before.

**Cost.** A node that spills may commit somewhat sooner. Every log uses the arrays, and their effect on speed was not measured. No format or protocol changed.
