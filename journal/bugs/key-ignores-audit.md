# `submit --key --audit` took a run that had no tapes

**Found by.** A tester of the clients.

**How it showed.** A key was used without `--audit`, and then with it. The second command exited with 0, and its folder had no tapes. Spot checks were dropped in the same way.

**Cause.** The leader compared only `--confirm`.

**Fix.** `Keys.objectionTo` refuses a run that lacks any check which the retry asks for. A twin counts for spot checks. By reading, `--archive` is not dropped, since the retry archives
the run that it follows. A name, a priority and `--cores` can't change results, and stay as first given.

**Test.** `KeysTest.aRunIsNotTakenForOneWithACheckThatItLacks`.

**Cost.** The retry of a run that had `--no-spot-checks` must give that too.
