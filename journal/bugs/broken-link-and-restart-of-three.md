# One cut link, and a restart of its ends, stopped three nodes

**Found by** an independent review.

**How it showed.** In the simulator, each end waited for the other's answer for as long as the link stayed cut.

**Cause.** A survey went only directly.

**Fix.** A survey that falls short asks the nodes that did answer to pass it on to those that did not. Left: a node that can't reach the leader directly still can't join.

**Test.** `QuorumTest.theEndsOfABrokenLinkSurveyEachOtherThroughTheThirdNode`, and the end of each schedule of `GroupSchedulesTest`.

**Cost.** A survey with a silent node takes up to 1.5 s longer.
