# The check linked fields and methods otherwise than the JVM

**Found by.** An independent review.

**How it showed.** A class read its superclass's private field for its interface's constant, two objects shared a static
array, and a method that is private to its package was deleted though it ran.

**Cause.** `Hierarchy` looked for a field in superclasses before interfaces, and took any method of the same name and
descriptor for an override.

**Fix.** Fields, methods and overrides now follow JVMS 5.4.3 and 5.4.6, and every pass that knows a receiver's class asks
`Hierarchy.select`. A `super` call is made to name the direct superclass before any pass sees it, so the suspension finds the
method that the JVM runs.

The new test found one more case: a method that widens one private to its package was deleted if it never ran, and
overrides in other packages were then not called. Its declaration is kept now.

**Test.** `Linking.ConstantNamedLikeAPrivateField` in the corpus, and two cases of `UnusualCodeTest`. They failed before.

**Cost.** None.
