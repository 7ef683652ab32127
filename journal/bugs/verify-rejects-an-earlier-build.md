# `verify` called an exact repeat of an earlier build's run different

**Found by.** An independent review.

**How it showed.** The jar, the results, the receipt and every history were equal, and `verify` exited with 1.

**Cause.** It compared the hash of the classes after the rewrites, which changes with nearly every build, and the manifest did not say which build had written it.

**Fix.** The manifest names the build, and `ProgramMatch` compares that hash only within one build. Frozen manifests of the four earlier builds
showed a second cause: the first build listed every failure in full, where later ones cut messages and lists short. `Troubles` allows for that,
and for another line of source, but not for another object, method, class or message.
A bundled example can't be supplied as it was. If its classes and its histories both differ, it is judged by its input, its results and whether
it failed, and the verdict is `same results`, never `identical`.

**Test.** `EarlierBuildsTest`, which also alters each kind of line in an old manifest.

**Cost.** Across builds, a library outside the jar is compared only by what it did. An example's hash can't tell a change to the example from
a change to the rewrites, so a wrong history with right results, in an earlier build's run of an example, reads as a changed example.
