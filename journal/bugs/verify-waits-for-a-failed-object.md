# `verify` of a stopped run waited for ever for an object that had run out of stack or heap

**Found** as what was left of [the fix that lets other objects go on](verify-fills-the-heap-with-late-allocation.md).

**How it showed.** A saved result needed an object that overflowed its stack on the reference, and another object never ended. `verify` warned, and never returned.

**Cause.** The reference gave up only at a standstill of the whole run, which the endless object prevented.

**Fix.** Each result has one publisher, and an object that can't move waits for exactly one sender or one future. So after such an error the reference follows those waits backwards from whatever has failed, once a second (`Stranded`).
If they reach the publisher of a result that is still wanted, `verify` names the object that failed and exits with 1. No time limit is involved, so a true record of slow work is still confirmed.
At first, requests to a stranded object were dropped. A tester showed that its sender could then start tasks without limit, and fill the heap. Its queue is now only widened, as any that stays full.

A child that waits for a request from a parent which its own parent has let go of is not followed. That is reasoning, and was not tried.

**Test.** In `TrueRecordsTest`: `theCheckEndsIfTheResultsNeedTheObjectThatOverflowed`, the seven ways of `orIfTheirPublisherWaitsForIt`, and `aPublisherIsNotHeldBackByAReceiverThatWaitsForIt`. Without the fix, each waited until it was stopped after a minute.

**Cost.** The reference notes each future's callee. No format or protocol changed.
