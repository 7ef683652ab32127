# The tutorial did not build after the README's `idem new`

**Found by** a tester of a new user's work.

**How it showed.** Maven could not find `idem-api`, though the jar was in the local repository.

**Cause.** The first build had left `_remote.repositories` files, which tie the jars to the repository that `idem new` names. The tutorial's copy did not replace those.

**Fix.** A release's repository has empty files of that name, so the copy unties the jars.

**Test.** The end of `ReleaseTest.aNewProjectBuildsAndRunsByTheCommandsThatItPrints`.

**Cost.** None that was measured.
