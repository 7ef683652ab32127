# The check broke the generic signatures that it then read

**Found by.** An independent review.

**How it showed.** An anonymous class of a generic method, and a subclass of a generic subclass of `HashMap`, crashed the
check.

**Cause.** A local class lost its enclosing method, and a subclass of a replaced collection lost its signature.

**Fix.** An enclosing method that declares type variables is kept, without its code if it is unreachable. A replaced
superclass is renamed within the signature.

**Test.** `Loopholes.ObjectsWithGenericSupertypes` in the corpus, which failed before.

**Cost.** None.
