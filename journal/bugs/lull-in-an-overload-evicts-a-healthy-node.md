# A lull in an overload evicted a healthy node

**Found by** `HealthTest.anOverloadEvictsNobodyAndAPauseIsFoundSoonAfterwards`, with the voters spared, when other fixes dealt its schedule anew.

**How it showed.** Near the overload's end, a node that two judges accused was suspected 1.8 s after its challenge. Its answer needed 2.4 s.
Other nodes had taken up to 1.8 s in the eight seconds before.

**Cause.** The leader's patience followed the longest of its last four roll calls. Those span 8 s in a quiet cluster, but an accusation
has them follow each other at 250 ms. So they spanned about a second just when a verdict was due, and all four fell into a lull.
The usual delay dropped from 650 to 300 ms while the case was open, and the node's time from 4.6 to 1.8 s.

The other fixes add a request to a submission and a step to a run's end. Neither happens during the overload, so by reasoning they only changed the draws. We did not bisect them.

**Fix.** The slowest roll call of the last 10 s counts too, for up to four times as long as the last four took. That bound ends the extra patience as soon as answers are quick again.

**Test.** `BaselineProbesTest.aSlowRoundCountsThroughALullButNoLonger`, and that case of `HealthTest`, unchanged.
The usual delay also spaces repeated challenges, so the fix changes the draws itself. A trial build kept the old spacing. Its challenges, accusations and answers
were those of the failing run up to the wrong verdict, and the leader then waited for the answer.

**Cost.** A node that fails during an overload, or just after it, may be waited for longer, within the same limits as before. A kill that refuses connections is found as soon as ever.
The test's pause just after the overload was found in 2.95 and 2.80 s with seeds 1 and 2. With seed 2 the leader's part of that rose from 1.1 to 1.65 s.

**Left.** Too few seeds were run to give a rate of failure. An answer that takes far longer than all roll calls of the last 10 s still comes too late.
