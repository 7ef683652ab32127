# Idle nodes for twins let every run out of the queue

**Found by** an independent review, which could not get a run to queue on a cluster that had a node for twins.

**How it showed.** Ten endless runs kept both ordinary nodes busy, and all ten ran at once. So did an eleventh, of a lower priority.

**Cause.** The queue holds runs back once three quarters of the cores are busy. `LoadSurvey` counted the cores for twins too, which ordinary runs can't use.

**Fix.** Each kind of node is counted apart, and the busier decides. So an ordinary run may also wait while only the twins' nodes are busy. Those waits are bounded, and the policy need not know the kinds.

**Test.** `LoadSurveyTest`. On the same processes, seven of the eleven runs were then queued. The last was to be confirmed, and after a recovery it and its twin left the queue and finished.
