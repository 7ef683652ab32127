# A dead leader's uncommitted entries renumbered saved runs

**Found by.** An independent review.

**How it showed.** A leader logged some submissions, could not commit them, and died. The next leader accepted them in another
order. With all three disks named, `idem results N --data` gave another run's results, and `cluster recover` made that permanent.

**Cause.** `SeatArchive` replays a whole log, and kept the numbers that its tail gave out. A merge took the highest number of any
source, and a tail's end outranked a committed one.

**Fix.** A tail vouches for a run's number only if it also shows that a coordinator placed the run, which happens only after the
submission has been committed. Any other run has no number there, so it takes the one in an index or a snapshot, or else a new one
after the thousand that a recovery skips. A tail's `Finish` is marked as unconfirmed, and yields to a committed end with as many
results. Neither needs a new field, so the index keeps its encoding.

**Test.** `UncommittedTailTest`. Its cases of numbers and of ends fail without the fix.

**Cost.** A run that was accepted, but was never placed and reached no index, gets a new number in a recovery. It has saved
nothing. A submission that was never accepted may still be listed, as a failed run with a new number.

**The script.** The review's script can no longer set its scene, and can't tell: a leader that is cut off now logs no submission, since no
holder answers it. A leader can still lose its followers just after the holders have answered. So a copy of the script uses a
scratch build in which only that question is left out:

```diff
24a25,38
> def without_asking_holders():
>     """A leader that is cut off now logs no submission, since no holder answers it. This scratch build logs it unasked."""
>     jdk, lib, source = sh("scripts/find-jdk").strip(), f"{TMP}/idem/cli/target/lib", "cluster/src/main/java/idem/cluster/leader/RunDesk.java"
>     shutil.copytree("cli/target/lib", lib, ignore=shutil.ignore_patterns("*.aot"))
>     os.mkdir(f"{TMP}/idem/scripts")
>     [shutil.copy(file, f"{TMP}/idem/{file}") for file in ("idem", "scripts/find-jdk")]
>     before, after = open(source).read().split("Origin::isKnown")
>     open(f"{TMP}/RunDesk.java", "w").write(before + "_ -> false" + after)
>     jars = glob.glob(lib + "/*.jar") + glob.glob(os.path.expanduser("~/.m2/repository/org/jspecify/*/*/*.jar"))
>     sh(jdk + "/bin/javac", "-proc:none", "-cp", ":".join(jars), "-d", f"{TMP}/patch", f"{TMP}/RunDesk.java")
>     sh(jdk + "/bin/jar", "uf", *glob.glob(lib + "/idem-cluster-*.jar"), "-C", f"{TMP}/patch", ".")
>     sys.modules["net"].IDEM = f"{TMP}/idem/idem"
> 
> 
25a40
>     without_asking_holders()
```
