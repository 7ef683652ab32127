# A result that a replay gave another name was saved

**Found by** an independent review, as part of [a wider bug](replay-disagrees-unnoticed.md).

**How it showed.** With names skewed after a crash, a run saved both `own-first` and `own-firstx`, and failed only at its end.

**Cause.** Only results of the same name were compared.

**Fix.** An object's results are saved in the order that it publishes them, and its patterns tell them from all others. So a shard that may be replaying
reports how many results the object had published before each. If more than that are saved and the name is new, the coordinator fails the run
and saves nothing (`SavedNames`). That also catches a replay that leaves a saved result out and goes on to a new one. The numbers follow from what a checkpoint
has already, and nothing new is stored.

**Test.** `DivergenceTest.aResultThatAReplayGivesAnotherNameIsNotSaved`, which failed before, and `SavedNamesTest`.

**Cost.** After a move or a recovery, reports of results are a little longer, and the coordinator keeps a sorted set of the saved names. Not measured.
