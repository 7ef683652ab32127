# A hand-made constructor could change a constant that all objects share

**Found by.** An independent review.

**How it showed.** In a patched class, a constructor wrote a final field of another instance, and a second object saw it.

**Cause.** `StaticAccess` took from the language that a constructor writes only its own object's final fields, and that only
an initializer makes an enum's constants.

**Fix.** A field stays final only if each write is a constructor's, to its own `this`. Making a constant of an enum outside a
static initializer is refused as `malformed-class`.

**Test.** Two cases of `UnusualCodeTest`, which failed before.

**Cost.** None.
