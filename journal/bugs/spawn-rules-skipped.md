# The rules on a child's interface were skipped when reflection threw

**Found by.** An independent review.

**How it showed.** A `Merged` child whose request has no key was accepted, and gave two answers.

**Cause.** `Spawns` took any `TypeNotPresentException` to mean that the spawn could not be reached.

**Fix.** It judges the spawns and tasks of the methods that the check found reachable, and a missing type there is a refusal.
The classes in a function's signature are kept for that purpose. The [signature](rewrites-break-generic-signatures.md)
that threw is mended too.

**Test.** `Loopholes.KeylessChildOfAGenericMethod` in the corpus, which was accepted before.

**Cost.** None.
