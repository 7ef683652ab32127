# A run took turns between a commit and its fallback, and never computed

**Found by** a tester of [the shelf](../shelving-a-commit.md), by reading. It came with that, and was never released.

**How it showed.** We staged it with a coordinator whose host could fetch neither the commit nor the fallback from a holder that was live. In ten minutes the run never got to its beginning.

**Cause.** At the fallback, the run waited out a whole turn, and then chose the shelved commit again, since its holder was live.

**Fix.** A run that can't have a commit only ever goes further back. It does not wait out a turn at a commit to which it has gone back.

**Test.** `ShelfTest` fails without the fix.

**Cost.** None.
