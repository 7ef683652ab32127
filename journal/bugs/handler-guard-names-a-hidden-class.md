# A multi-catch crashed only the reference

**Found by.** An independent review.

**How it showed.** `IllegalAccessError` on the reference, for two public exceptions with a superclass that is private to its
package.

**Cause.** A handler's guard casts to the common superclass, and only the engine's classes were all made public.

**Fix.** The checked classes are public too, so both executors give the same access. That replaces the special case for the
types of static fields.

**Test.** `UnusualCodeTest.aMultiCatchNeedsNoAccessToTheCommonSuperclass`, which failed before.

**Cost.** None.
