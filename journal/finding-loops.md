# Finding loops

**The problem.** Modellers write scalar loops, and the main job spends most of its time in one. `Lanes.forEach` needs the model rewritten, and
C2's own vectorizer is off because it has been wrong, and would not reorder a sum of doubles anyway.

## Where a kernel goes
A counted loop already polls only at one value of its counter in 2^18. The loop stays as it is, and a call at its head lets a kernel take
the turns up to the next poll, but never the last turn. So polls and saved frames are the same with any vectors or none.
The call is written only into the engine's classes.
