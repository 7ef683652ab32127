# A call that a reset had lost waited a second

**Found by** `RepeatedResetTest`, once other changes had moved its schedule.

**How it showed.** After two resets 2 ms apart, the run went on, but no result was saved for 1.3 s.

**Cause.** When a pair of nodes learns that frames were lost, its pending calls get the path's whole patience, a second or more, in case their answers are only late. That suits a change of path. What a reset has lost never comes. That a save waited for such a call is inferred from the fix's effect.

**Fix.** For 0.6 s after either end has seen a reset, such calls get 0.2 s (`PeerSession`). The wait fell to 0.65 s.

**Test.** `RepeatedResetTest`, unchanged.

**Cost.** A sound call that is slow, and under way during a reset on its path, is made again sooner. A reset of its first hop always had that effect.
